package io.tidemark.server.snapshot;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.read.QueryBound;
import io.tidemark.server.watermark.FeedGate;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the state that a query saw by two log positions, and reads the changes in such a window.
 * Every window excludes its first position and includes its last. Blocking and not thread-safe.
 */
final class LogWindows {
  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_PRIMARY_HOLD_TIME = Duration.ofMillis(64);

  /** A DDL or TRUNCATE statement; {@code sql} is empty for TRUNCATE. */
  record SchemaChange(long position, String sql, List<TableName> tables) {
    /** Returns false only if the columns of the primary key certainly keep their values. */
    boolean mayReplaceKey(List<String> keyNames) {
      return (mayRedefineColumns() || containsWord("RENAME"))
          && (containsWord("PRIMARY") || keyNames.stream().anyMatch(this::containsWord));
    }

    /** Returns false only if no column or index is dropped or redefined. */
    boolean mayRedefineColumns() {
      return Stream.of("DROP", "CHANGE", "MODIFY").anyMatch(this::containsWord);
    }

    /** Returns false only if no row moves from one of the tables to another. */
    boolean mayMoveRows() {
      return tables.size() > 1 && (containsWord("RENAME") || containsWord("EXCHANGE"));
    }

    private boolean containsWord(String word) {
      // Quoting and case folding can give such a name another spelling.
      return !word.matches("\\w+")
          || Pattern.compile("(?i)(?<![a-z_])" + word + "(?!\\w)").matcher(sql).find();
    }

    boolean affectsTable(TableName table) {
      return tables.contains(table) || tables.contains(new TableName(table.database(), ""));
    }
  }

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final TransactionDecoder decoder = new TransactionDecoder();

  LogWindows(CommittedLog log, Watermarks watermarks) {
    this.log = log;
    this.watermarks = watermarks;
  }

  /** Returns a position, at least {@code minPosition}, that every later query sees. */
  long awaitLowerBound(long minPosition) throws InterruptedException {
    if (watermarks.visible().get() < minPosition) {
      watermarks.requestApply();
    }
    return awaitPosition(watermarks.visible(), minPosition);
  }

  /** Returns a readable position beyond which no earlier query has seen anything. */
  long awaitUpperBound() throws InterruptedException {
    long submittedPosition = watermarks.submitted().get();
    awaitPosition(watermarks.durable(), submittedPosition);
    return submittedPosition;
  }

  /**
   * Stops the upper bound for {@code timeout}. Returns null if it is stopped already, or if this
   * would delay a primary's commits for too long.
   */
  FeedGate.@Nullable Hold tryHoldUpperBound(Duration timeout) {
    return watermarks.isPrimary() && timeout.compareTo(MAX_PRIMARY_HOLD_TIME) > 0
        ? null
        : watermarks.getFeedGate().tryOpenHold(timeout);
  }

  /** Throws if the finished queries of {@code connection} may have seen more than their bounds. */
  void verifyUpperBounds(Connection connection) throws SQLException {
    new QueryBound(log, watermarks.submitted()).readUpperBound(connection);
  }

  Lineage getLineage() {
    return log.getLineage();
  }

  /**
   * Waits until {@code position} is committed, and returns false if a fork ends its history first.
   */
  boolean awaitInHistory(long historyId, long position) throws InterruptedException {
    if (position <= getLineage().getEndPosition(historyId)) {
      awaitPosition(watermarks.durable(), position);
    }
    return position <= getLineage().getEndPosition(historyId);
  }

  /** Returns the earliest position at which a window can start. */
  long getBasePosition() {
    return log.getFirstPosition() - 1;
  }

  List<SchemaChange> readSchemaChanges(long afterPosition, long lastPosition) {
    List<SchemaChange> statements = new ArrayList<>();
    for (LogCursor cursor = log.openCursor(afterPosition); cursor.getPosition() < lastPosition; ) {
      LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
      if (transaction.getKind() == TransactionKind.DDL) {
        statements.add(readSchemaChange(transaction));
      }
    }
    return statements;
  }

  /** Passes the changes of {@code table} to {@code action}, with their whole images. */
  void forEachWholeChange(
      TableName table, long afterPosition, long lastPosition, Consumer<Change> action) {
    for (LogCursor cursor = log.openCursor(afterPosition); cursor.getPosition() < lastPosition; ) {
      LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
      if (!hasChange(transaction, change -> change.table().equals(table))) {
        continue;
      }
      try (ChangeReader changes = CommittedChanges.openChanges(transaction, decoder)) {
        changes.allowIncompleteRows(name -> !name.equals(table));
        for (Change change = changes.next(); change != null; change = changes.next()) {
          if (change.table().equals(table)) {
            action.accept(change);
          }
        }
      }
    }
  }

  /** Passes the changes of all tables to {@code action}. Their images can lack large objects. */
  void forEachChange(long afterPosition, long lastPosition, Consumer<Change> action) {
    for (LogCursor cursor = log.openCursor(afterPosition); cursor.getPosition() < lastPosition; ) {
      forEachChange(Objects.requireNonNull(cursor.poll()), action);
    }
  }

  private void forEachChange(LoggedTransaction transaction, Consumer<Change> action) {
    hasChange(
        transaction,
        change -> {
          action.accept(change);
          return false;
        });
  }

  boolean hasChange(
      TableName table, long afterPosition, long lastPosition, Predicate<Change> predicate) {
    for (LogCursor cursor = log.openCursor(afterPosition); cursor.getPosition() < lastPosition; ) {
      if (hasChange(
          Objects.requireNonNull(cursor.poll()),
          change -> change.table().equals(table) && predicate.test(change))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasChange(LoggedTransaction transaction, Predicate<Change> predicate) {
    try (ChangeReader changes = openSmallChanges(transaction)) {
      for (Change change = changes.next(); change != null; change = changes.next()) {
        if (predicate.test(change)) {
          return true;
        }
      }
    }
    return false;
  }

  KeyMoves readKeyMoves(TableSchema schema, long afterPosition, long lastPosition) {
    var moves = new KeyMoves(schema);
    for (LogCursor cursor = log.openCursor(afterPosition); cursor.getPosition() < lastPosition; ) {
      LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
      if (transaction.getCatalog().isCascadeTarget(schema.getTable())) {
        forEachChange(transaction, moves::applyChange);
      }
    }
    return moves;
  }

  private SchemaChange readSchemaChange(LoggedTransaction transaction) {
    List<TableName> tables = new ArrayList<>();
    String sql = "";
    try (ChangeReader changes = openSmallChanges(transaction)) {
      // The rows of CREATE TABLE ... SELECT follow the statement.
      for (Change change = changes.next();
          change != null && change.operation() != Operation.CREATE;
          change = changes.next()) {
        tables.add(change.table());
        sql = Objects.requireNonNullElse(change.ddl(), "");
      }
    }
    return new SchemaChange(transaction.getPosition(), sql, tables);
  }

  /** Opens a reader that skips the large objects of large rows, which no memory budget covers. */
  private ChangeReader openSmallChanges(LoggedTransaction transaction) {
    ChangeReader changes = CommittedChanges.openChanges(transaction, decoder);
    changes.setMaxRowBytes(HeapLimit.LARGE_BUFFER_BYTES / 2);
    changes.allowIncompleteRows(table -> true);
    return changes;
  }

  private static long awaitPosition(Watermark watermark, long minPosition)
      throws InterruptedException {
    watermark.await(minPosition, WATERMARK_TIMEOUT);
    long position = watermark.get();
    if (position < minPosition) {
      throw TidemarkException.of(
          ErrorCode.NOT_VISIBLE_YET,
          "the snapshot needs position %d, but this copy is at %d"
              .formatted(minPosition, position));
    }
    return position;
  }
}
