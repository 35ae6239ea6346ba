package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.RowEventListener;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.binlog.row.TableMapParser;
import io.tidemark.mysql.decode.ShadowSession.ApplierVariables;
import io.tidemark.mysql.decode.ShadowSession.Mismatch;
import io.tidemark.mysql.expression.ExpressionCatalog;
import io.tidemark.mysql.expression.SessionDependency;
import io.tidemark.mysql.expression.TableExpression;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction whose rows a replica would store with other values, or reject.
 *
 * <p>An applier evaluates generated columns and CHECK constraints again, with the variables that
 * were logged with BEGIN. MySQL does not log that a later statement or a trigger had others. The
 * verifier therefore evaluates the expressions on the primary as an applier will, and compares the
 * results with the logged values. It holds one batch of rows at a time. Not thread-safe.
 */
public final class ExpressionVerifier implements RowEventListener {
  /** The Connector/J properties that the verifier's connection needs. */
  public static final Map<String, String> DRIVER_OPTIONS = Map.of("allowMultiQueries", "true");

  private static final int MAX_BATCH_CHARACTERS = 256 << 10;
  private static final int MAX_CACHED_TABLES = 1024;

  private record BatchKey(ShadowTable table, ApplierVariables variables) {}

  private final ExpressionCatalog catalog;
  private final ShadowSession session;
  private final LiteralFormatter literals = new LiteralFormatter();
  private final TableMapCache tableMaps = new TableMapCache();
  private final Map<TableName, ShadowTable> cachedTables = new HashMap<>();

  /** The verified tables of the current statement, by table id. */
  private final Map<Long, ShadowTable> statementTables = new HashMap<>();

  private final Map<BatchKey, StringJoiner> pendingRows = new LinkedHashMap<>();
  private final List<Gtid> pendingTransactions = new ArrayList<>();
  private int pendingCharacters;
  private boolean hasStatementRows;

  /**
   * Creates a verifier.
   *
   * @param connection a connection to the primary with {@link #DRIVER_OPTIONS}, for its sole use
   * @param catalog must reflect all committed DDL when a table map event arrives
   */
  public ExpressionVerifier(Connection connection, ExpressionCatalog catalog) throws SQLException {
    this.catalog = catalog;
    session = new ShadowSession(connection);
  }

  @Override
  public void handleEvent(Gtid gtid, QueryEvent begin, BinlogEvent prefix, EventStream remainder)
      throws IOException {
    boolean isTableMap = prefix.getType() == EventType.TABLE_MAP;
    if (isTableMap && hasStatementRows) {
      statementTables.clear();
    }
    hasStatementRows = !isTableMap;
    if (!catalog.hasVerifiedTables()) {
      return;
    }
    try {
      if (isTableMap) {
        addTableMap(prefix, remainder);
        return;
      }
      ShadowTable table =
          statementTables.get(new ByteCursor(prefix).readLittleEndian(TableMap.ID_BYTES));
      if (table != null) {
        addRows(
            gtid,
            new BatchKey(table, new ApplierVariables(begin)),
            new RowCursor(
                prefix, remainder.getRemainingBytes() > 0 ? remainder : null, table.getTableMap()));
      }
    } catch (IllegalArgumentException | TidemarkException e) {
      throw new UnsupportedTransactionException(
          gtid, "its generated columns and constraints cannot be verified: " + e.getMessage());
    }
  }

  /**
   * Verifies the rows of all events so far. Call it before their transactions are proposed.
   *
   * @throws UnsupportedTransactionException if the copies would diverge
   */
  public void verifyPendingRows() throws IOException {
    if (pendingRows.isEmpty()) {
      return;
    }
    TableName tableName = null;
    try {
      session.setVariables(literals.getLargeValues());
      for (Map.Entry<BatchKey, StringJoiner> batch : pendingRows.entrySet()) {
        BatchKey key = batch.getKey();
        tableName = key.table().getTableMap().schema().getTable();
        Mismatch mismatch =
            session.findMismatch(key.table(), key.variables(), batch.getValue().toString());
        if (mismatch != null) {
          throw createRefusal(mismatch);
        }
      }
      literals.getLargeValues().clear();
      session.setVariables(List.of());
    } catch (SQLException e) {
      String subject = tableName == null ? "a large row" : tableName.toString();
      throw new IOException(
          "Cannot evaluate the expressions of " + subject + " as a replica: " + e.getMessage(), e);
    }
    pendingRows.clear();
    pendingTransactions.clear();
    pendingCharacters = 0;
  }

  private void addTableMap(BinlogEvent prefix, EventStream remainder) throws IOException {
    TableName name = TableMapParser.parseTableName(new ByteCursor(prefix));
    if (!catalog.needsVerification(name)) {
      return;
    }
    TableMap tableMap = tableMaps.getTableMap(remainder.completePrefix(prefix));
    List<TableExpression> expressions = catalog.getExpressions(name);
    ShadowTable table = cachedTables.get(name);
    if (table == null || !table.isDefinedBy(tableMap, expressions)) {
      if (cachedTables.size() == MAX_CACHED_TABLES) {
        cachedTables.clear();
      }
      table = new ShadowTable(tableMap, expressions);
      cachedTables.put(name, table);
    }
    statementTables.put(tableMap.id(), table);
  }

  private void addRows(Gtid gtid, BatchKey key, RowCursor rows) throws IOException {
    boolean readsLargeObjects = key.table().readsLargeObjects();
    while (rows.nextRow(readsLargeObjects ? HeapLimit.ROW.getMaxBytes() : 0)) {
      RowImage before = rows.getBeforeImage();
      RowImage after = rows.getAfterImage();
      if (after == null && !key.table().needsBeforeImage()) {
        return;
      }
      if (readsLargeObjects) {
        rows.checkRowLoaded();
      }
      if (before != null && key.table().needsBeforeImage() && key.table().needsEvaluation(before)) {
        addRow(gtid, key, "FALSE" + formatValues(key.table(), before, null));
      }
      if (after != null && key.table().needsEvaluation(after)) {
        addRow(gtid, key, "TRUE" + formatValues(key.table(), after, before));
      }
    }
  }

  private void addRow(Gtid gtid, BatchKey key, String values) throws IOException {
    String row = "(" + pendingTransactions.size() + "," + values + ")";
    pendingTransactions.add(gtid);
    pendingRows.computeIfAbsent(key, unused -> new StringJoiner(",")).add(row);
    pendingCharacters += row.length();
    if (pendingCharacters >= MAX_BATCH_CHARACTERS || !literals.getLargeValues().isEmpty()) {
      verifyPendingRows();
    }
  }

  /** Returns each value after a comma. Partial JSON values modify {@code beforeImage}. */
  private String formatValues(ShadowTable table, RowImage image, @Nullable RowImage beforeImage) {
    StringBuilder values = new StringBuilder();
    for (int index : table.getLoggedIndexes()) {
      values.append(',');
      if (image.isNull(index)) {
        values.append("NULL");
      } else if (image.isJsonDiff(index)) {
        ByteCursor document = Objects.requireNonNull(beforeImage).getValue(index);
        values.append(
            literals.formatDocument(JsonDiff.applyDiffs(document, image.getValue(index))));
      } else {
        ColumnFormat format = table.getTableMap().columns()[index];
        values.append(literals.formatValue(format, image.getValue(index)));
      }
    }
    return values.toString();
  }

  private UnsupportedTransactionException createRefusal(Mismatch mismatch) {
    SessionDependency dependency = mismatch.expression().dependency();
    String subject = mismatch.expression().definition().describeSubject();
    return new UnsupportedTransactionException(
        pendingTransactions.get(mismatch.transactionIndex()),
        dependency != null
            ? subject + " " + dependency.getCause() + "; " + dependency.getFix()
            : subject
                + " has another result under the sql_mode of the transaction's first change or of another"
                + " session that opens the table; use one sql_mode, also in triggers and routines, and"
                + " pass no blank text, zero date or invalid date to STR_TO_DATE");
  }
}
