package io.tidemark.server.read;

import com.zaxxer.hikari.HikariDataSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.query.ReadTransaction;
import io.tidemark.mysql.query.SchemaChangedException;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.limit.LargeRowAdmission;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Reads rows from the local MySQL, with one pooled connection per worker thread. Thread-safe. */
final class SqlRowLoader implements RowLoader, AutoCloseable {
  private static final int ER_LOCK_WAIT_TIMEOUT = 1205;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final DescriptionCache<TableDescription> descriptions;
  private final QueryBound queryBound;
  private final ChangeIndex changes;
  private final AbsenceVerifier absences;
  private final AtomicLong lastDdlPosition = new AtomicLong();
  private final long maxResultBytes;
  private final LargeRowAdmission largeRows;
  private final HikariDataSource pool;
  private final ExecutorService workers;

  SqlRowLoader(
      MysqlEndpoint endpoint,
      QueryBound queryBound,
      ChangeIndex changes,
      AbsenceVerifier absences,
      ReadSettings settings,
      LargeRowAdmission largeRows) {
    this.largeRows = largeRows;
    this.queryBound = queryBound;
    this.changes = changes;
    descriptions = new DescriptionCache<>(changes, table -> table.getCachePolicy().isCacheable());
    this.absences = absences;
    maxResultBytes = settings.maxResultBytes();
    int threadCount = Math.max(settings.queryConcurrency(), settings.primaryQueryConcurrency());
    pool = QueryPools.create("tidemark-query", endpoint, threadCount, settings.queryTimeout());
    workers =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("tidemark-query", true));
  }

  @Override
  public CompletableFuture<List<RowSet>> loadRows(
      List<ReadRequest> requests, long minPosition, long schemaEpoch) {
    return CompletableFuture.supplyAsync(
        () -> queryWithRetries(requests, minPosition, schemaEpoch), workers);
  }

  @Override
  public long getLastDdlPosition() {
    return lastDdlPosition.get();
  }

  @Override
  public boolean hasStableKeys(
      TableName table, List<String> keyColumns, long position, long lastPosition) {
    return absences.hasStableKeys(table, keyColumns, position, lastPosition);
  }

  @Override
  public CompletableFuture<List<RowSet>> verifyAbsences(
      List<ReadRequest> requests, List<RowSet> results, long position, long lastPosition) {
    return absences.verifyAbsences(requests, results, position, lastPosition);
  }

  @Override
  public void close() {
    workers.shutdownNow();
    pool.close();
  }

  private List<RowSet> queryWithRetries(
      List<ReadRequest> requests, long minPosition, long schemaEpoch) {
    List<TableName> names = requests.stream().map(ReadRequest::table).distinct().toList();
    for (int attempt = 1; ; attempt++) {
      try (var unused = RowSizeGuard.startQuery(largeRows);
          Connection connection = pool.getConnection()) {
        return queryRows(connection, names, requests, minPosition, schemaEpoch).stream()
            .map(this::handOffLargeRows)
            .toList();
      } catch (SQLException e) {
        descriptions.removeDescriptions(names);
        if (!(e instanceof SchemaChangedException) || attempt == MAX_ATTEMPT_COUNT) {
          String message = "the query on " + names + " failed: " + e.getMessage();
          throw RowSizeGuard.findRefusal(e)
              .orElseGet(() -> TidemarkException.of(classifyFailure(e), message, e));
        }
      }
    }
  }

  /** A slow query is no outage, for which clients would use the primary. */
  static ErrorCode classifyFailure(SQLException failure) {
    boolean isTimeout =
        failure.getErrorCode() == ER_LOCK_WAIT_TIMEOUT
            || failure.getCause() instanceof SocketTimeoutException;
    return isTimeout ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE;
  }

  private RowSet handOffLargeRows(RowSet rows) {
    for (Row row : rows.rows()) {
      if (row != null && row.getLength() >= HeapLimit.LARGE_BUFFER_BYTES) {
        largeRows.handOffArray(row.getArray());
      }
    }
    return rows;
  }

  private List<RowSet> queryRows(
      Connection connection,
      List<TableName> names,
      List<ReadRequest> requests,
      long minPosition,
      long schemaEpoch)
      throws SQLException {
    Map<TableName, TableDescription> tables = new LinkedHashMap<>();
    for (TableName table : names) {
      TableDescription description = descriptions.findDescription(table, minPosition, schemaEpoch);
      if (description == null) {
        description = describeTable(connection, table);
        descriptions.putDescription(table, description, minPosition, schemaEpoch);
      }
      tables.put(table, description);
    }
    SqlRead read = new SqlRead(connection, tables, maxResultBytes);
    try {
      read.runQueries(requests);
    } catch (TidemarkException e) {
      // The error can be due to values that were converted with a stale description.
      if (e.getCode() == ErrorCode.REQUEST_TOO_LARGE
          || !mayHaveDdl(names, minPosition, queryBound.readUpperBound(connection))) {
        throw e;
      }
      return queryUnderLock(connection, names, requests);
    }
    long upperBound = queryBound.readUpperBound(connection);
    // Result metadata does not reveal every DDL, such as a change of the character set.
    return mayHaveDdl(names, minPosition, upperBound)
        ? queryUnderLock(connection, names, requests)
        : read.getResults(requests, upperBound);
  }

  private boolean mayHaveDdl(List<TableName> names, long afterPosition, long lastPosition) {
    return names.stream().anyMatch(table -> changes.mayHaveDdl(table, afterPosition, lastPosition));
  }

  /** Describes the tables and reads their rows while no DDL can change them. */
  private List<RowSet> queryUnderLock(
      Connection connection, List<TableName> names, List<ReadRequest> requests)
      throws SQLException {
    Map<TableName, TableDescription> tables = new LinkedHashMap<>();
    SqlRead read = new SqlRead(connection, tables, maxResultBytes);
    try (ReadTransaction transaction = new ReadTransaction(connection)) {
      transaction.lockDefinitions(names);
      for (TableName table : names) {
        tables.put(table, transaction.describeTable(table));
      }
      read.selectRows(requests);
    }
    long upperBound = queryBound.readUpperBound(connection);
    lastDdlPosition.accumulateAndGet(upperBound, Math::max);
    return read.getResults(requests, upperBound);
  }

  private static TableDescription describeTable(Connection connection, TableName table)
      throws SQLException {
    TableDescription description = TableReader.describeTable(connection, table);
    if (description == null) {
      throw TidemarkException.of(ErrorCode.UNKNOWN_TABLE, "table " + table + " does not exist");
    }
    return description;
  }
}
