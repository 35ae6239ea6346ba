package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tables that a transaction changes, also if its log entry does not list them. Stateless.
 */
final class ChangedTables {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangedTables.class);
  private static final Pattern DROP_KEYWORD = Pattern.compile("(?i)\\bDROP\\b");
  private static final Pattern DATABASE_KEYWORD = Pattern.compile("(?i)\\b(DATABASE|SCHEMA)\\b");

  private ChangedTables() {}

  /** Returns the user tables that {@code transaction} names, or null if it cannot be parsed. */
  static @Nullable Set<TableName> findTables(LoggedTransaction transaction) {
    if (transaction.getKind() == TransactionKind.XA_COMMIT
        && transaction.getPreparedTransaction() == null) {
      return null;
    }
    Collection<TableName> tables = transaction.getTables();
    try {
      return (tables == null ? parseTables(transaction) : tables)
          .stream()
              .filter(
                  table -> !table.table().isEmpty() && !SystemDatabases.contains(table.database()))
              .collect(Collectors.toSet());
    } catch (UncheckedIOException | PositionExpiredException e) {
      throw e;
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot find the tables of position {}", transaction.getPosition(), e);
      return null;
    }
  }

  /** Returns whether {@code transaction} may be a {@code DROP DATABASE}, which names no table. */
  static boolean dropsDatabase(LoggedTransaction transaction) {
    return transaction.getKind() == TransactionKind.DDL
        && Set.of().equals(findTables(transaction))
        && readChanges(transaction).stream()
            .map(Change::ddl)
            .anyMatch(
                sql ->
                    sql != null
                        && DROP_KEYWORD.matcher(sql).find()
                        && DATABASE_KEYWORD.matcher(sql).find());
  }

  private static Collection<TableName> parseTables(LoggedTransaction transaction) {
    if (transaction.getKind() == TransactionKind.DDL) {
      return readChanges(transaction).stream().map(Change::table).toList();
    }
    LoggedTransaction rows =
        Objects.requireNonNullElse(transaction.getPreparedTransaction(), transaction);
    return new TransactionRewriter()
        .analyzeTransaction(rows.openEvents(), rows.getCatalog())
        .tables();
  }

  private static List<Change> readChanges(LoggedTransaction transaction) {
    try (ChangeReader changes =
        CommittedChanges.openChanges(transaction, new TransactionDecoder())) {
      return changes.readAll();
    }
  }
}
