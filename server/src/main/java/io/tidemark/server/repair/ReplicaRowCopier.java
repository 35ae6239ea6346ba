package io.tidemark.server.repair;

import io.tidemark.mysql.compare.Operand;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.ScratchTables;
import io.tidemark.mysql.compare.TableQueries;
import java.io.IOException;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Copies rows of a replica into the {@link SavedRows} and the {@link ScratchTables}, with a bounded
 * number of bytes in memory whatever the size of a row. Not thread-safe.
 */
record ReplicaRowCopier(
    CopyGroup copies, TableQueries queries, SavedRows savedRows, ScratchTables scratch) {
  private static final int MAX_FETCH_BYTES = 1 << 20;

  /**
   * A row to copy.
   *
   * @param saveCount how often it is saved
   * @param deleteCount how often the replicas delete it
   * @param eventCount in how many events it is the old row
   */
  record Item(
      String nodeId,
      RowKey key,
      KeyDifference.RowVersion row,
      long saveCount,
      long deleteCount,
      long eventCount) {}

  void copyRows(List<Item> items) throws SQLException, IOException, InterruptedException {
    long rowOverheadBytes = (long) queries.getLayout().columns().size() * Long.BYTES;
    for (String nodeId : copies.getReplicaIds()) {
      List<Item> batch = new ArrayList<>();
      long batchBytes = 0;
      for (Item item : items.stream().filter(item -> item.nodeId().equals(nodeId)).toList()) {
        if (item.row().sizeBytes() > MAX_FETCH_BYTES) {
          copyLargeRow(item);
          continue;
        }
        batch.add(item);
        batchBytes += item.row().sizeBytes() + rowOverheadBytes;
        if (batchBytes > MAX_FETCH_BYTES) {
          copySmallRows(nodeId, batch);
          batch.clear();
          batchBytes = 0;
        }
      }
      copySmallRows(nodeId, batch);
    }
  }

  private void copySmallRows(String nodeId, List<Item> items)
      throws SQLException, IOException, InterruptedException {
    if (items.isEmpty()) {
      return;
    }
    List<Operand> columns = queries.getLayout().columns();
    Map<String, RawRow> rowsByDigest = new HashMap<>();
    for (RawRow row : copies.queryNode(nodeId, queries.formatValueQuery(formatCondition(items)))) {
      rowsByDigest.put(row.getString(columns.size()), row);
    }
    JsonTypeReader typeReader = new JsonTypeReader(copies, queries, nodeId, formatCondition(items));
    List<Map<String, String>> typedValues = new ArrayList<>();
    for (Operand column : columns) {
      typedValues.add(typeReader.readExpressions(column, rowsByDigest, typedValues.size()));
    }
    for (Item item : items) {
      RawRow row = rowsByDigest.get(item.row().digest());
      if (row == null) {
        throw createUnreadableError(item);
      }
      List<String> literals = RowKey.readKey(columns, row).literals();
      writeRow(
          item,
          IntStream.range(0, columns.size())
              .mapToObj(
                  index ->
                      typedValues.get(index).getOrDefault(item.row().digest(), literals.get(index)))
              .toList());
    }
  }

  private void copyLargeRow(Item item) throws SQLException, IOException, InterruptedException {
    List<String> values = new ArrayList<>();
    for (Operand column : queries.getLayout().columns()) {
      RawRow length = queryRow(item, "IFNULL(LENGTH(" + column.getQuotedName() + "), 0)");
      values.add(
          column.isString() && length.getLong(0) > Short.MAX_VALUE
              ? copyLargeValue(item, column, length.getLong(0), "@value_" + values.size() + "_")
              : readValue(item, column));
    }
    writeRow(item, values);
  }

  private String readValue(Item item, Operand column)
      throws SQLException, IOException, InterruptedException {
    RawRow row = queryRow(item, column.formatSelection());
    String digest = item.row().digest();
    return new JsonTypeReader(copies, queries, item.nodeId(), formatCondition(List.of(item)))
        .readExpressions(column, Map.of(digest, row), 0)
        .getOrDefault(digest, column.formatLiteral(row.getBytes(0)));
  }

  /** Stores the value in user variables, and returns the expression that concatenates them. */
  private String copyLargeValue(Item item, Operand column, long sizeBytes, String variablePrefix)
      throws SQLException, IOException, InterruptedException {
    StringJoiner concatenation = new StringJoiner(", ", "CONCAT(", ")");
    for (long offset = 0; offset < sizeBytes; offset += MAX_FETCH_BYTES) {
      String selection =
          "SUBSTRING("
              + column.formatSelection()
              + ", "
              + (offset + 1)
              + ", "
              + MAX_FETCH_BYTES
              + ")";
      byte[] part = queryRow(item, selection).getBytes(0);
      if (part == null) {
        throw createUnreadableError(item);
      }
      String variable = variablePrefix + offset;
      String assignment = "SET " + variable + " = x'" + HexFormat.of().formatHex(part) + "'";
      savedRows.writeStatement(assignment);
      scratch.setVariable(assignment);
      concatenation.add(variable);
    }
    return column.formatConversion(concatenation.toString());
  }

  private RawRow queryRow(Item item, String selection)
      throws SQLException, IOException, InterruptedException {
    String sql = queries.formatQuery(selection, formatCondition(List.of(item))) + " LIMIT 1";
    return copies.queryNode(item.nodeId(), sql).stream()
        .findFirst()
        .orElseThrow(() -> createUnreadableError(item));
  }

  private String formatCondition(List<Item> items) {
    String condition = queries.formatKeyCondition(items.stream().map(Item::key).toList());
    return queries.getLayout().isKeyless()
        ? condition
            + " AND "
            + queries.formatDigestCondition(
                items.stream().map(item -> item.row().digest()).toList())
        : condition;
  }

  private void writeRow(Item item, List<String> values) throws SQLException, IOException {
    savedRows.writeRow(item.nodeId(), values, item.saveCount());
    scratch.addReplicaRow(values, item.deleteCount(), item.eventCount());
  }

  private static SQLException createUnreadableError(Item item) {
    return new SQLDataException(
        "node " + item.nodeId() + " cannot read its row of key " + item.key());
  }
}
