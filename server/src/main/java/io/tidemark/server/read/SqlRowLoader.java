package io.tidemark.server.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.zaxxer.hikari.HikariDataSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.query.SchemaChangedException;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.query.QueryPools;
import io.tidemark.server.query.RowSizeGuard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads rows from the local MySQL, with one pooled connection per worker thread. Thread-safe. */
final class SqlRowLoader implements RowLoader, AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int MAX_DESCRIPTION_COUNT = 2_000;

  /** With a longer applier backlog, describing the table again is cheaper than looking for DDL. */
  private static final int MAX_INSPECTED_TRANSACTIONS = 4_096;

  private record DescriptionId(TableName table, long schemaEpoch) {}

  private final Cache<DescriptionId, TableDescription> descriptions =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_DESCRIPTION_COUNT).build();
  private final QueryBound queryBound;
  private final DecodedTransactionSource transactions;
  private final long maxResultBytes;
  private final LargeRowAdmission largeRows;
  private final HikariDataSource pool;
  private final ExecutorService workers;

  SqlRowLoader(
      MysqlEndpoint endpoint,
      QueryBound queryBound,
      DecodedTransactionSource transactions,
      ReadSettings settings,
      LargeRowAdmission largeRows) {
    this.largeRows = largeRows;
    this.queryBound = queryBound;
    this.transactions = transactions;
    maxResultBytes = settings.maxResultBytes();
    int threadCount = Math.max(settings.queryConcurrency(), settings.primaryQueryConcurrency());
    pool = QueryPools.create("tidemark-query", endpoint, threadCount, settings.queryTimeout());
    workers =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("tidemark-query", true));
  }

  @Override
  public CompletableFuture<RowSet> loadRows(
      TableName table, List<Key> keys, long minPosition, long schemaEpoch) {
    DescriptionId id = new DescriptionId(table, schemaEpoch);
    return CompletableFuture.supplyAsync(() -> queryWithRetries(id, keys, minPosition), workers);
  }

  @Override
  public void close() {
    workers.shutdownNow();
    pool.close();
  }

  private RowSet queryWithRetries(DescriptionId id, List<Key> keys, long minPosition) {
    for (int attempt = 1; ; attempt++) {
      try (var unused = RowSizeGuard.startQuery(largeRows);
          Connection connection = pool.getConnection()) {
        return handOffLargeRows(queryRows(connection, id, keys, minPosition));
      } catch (SQLException e) {
        descriptions.invalidate(id);
        if (!(e instanceof SchemaChangedException) || attempt == MAX_ATTEMPT_COUNT) {
          String message = "the query on " + id.table() + " failed: " + e.getMessage();
          throw RowSizeGuard.findRefusal(e)
              .orElseGet(() -> TidemarkException.of(ErrorCode.UNAVAILABLE, message, e));
        }
      }
    }
  }

  private RowSet handOffLargeRows(RowSet rows) {
    for (Row row : rows.rows()) {
      if (row != null && row.getLength() >= HeapLimit.LARGE_BUFFER_BYTES) {
        largeRows.handOffArray(row.getArray());
      }
    }
    return rows;
  }

  private RowSet queryRows(
      Connection connection, DescriptionId id, List<Key> keys, long minPosition)
      throws SQLException {
    TableDescription description = descriptions.getIfPresent(id);
    if (description == null) {
      description = describeTable(connection, id.table());
      descriptions.put(id, description);
    }
    TableSchema schema = description.getSchema();
    List<@Nullable Row> rows =
        TableReader.readRows(
            connection, description, KeyLists.normalizeKeys(schema, keys), maxResultBytes);
    long upperBound = queryBound.readUpperBound(connection);
    // Result metadata does not reveal every DDL, such as one that adds an invisible column.
    if (mayContainDdl(minPosition, upperBound)
        && !describeTable(connection, id.table()).getSchema().equals(schema)) {
      throw new SchemaChangedException(id.table(), null);
    }
    return new RowSet(schema, description.getCachePolicy(), rows.toArray(new Row[0]), upperBound);
  }

  private boolean mayContainDdl(long afterPosition, long lastPosition) {
    return lastPosition - afterPosition > MAX_INSPECTED_TRANSACTIONS
        || LongStream.rangeClosed(afterPosition + 1, lastPosition)
            .mapToObj(transactions::getDecoded)
            .anyMatch(transaction -> transaction == null || transaction.hasDdl());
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
