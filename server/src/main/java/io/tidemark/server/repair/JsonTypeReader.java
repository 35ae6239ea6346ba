package io.tidemark.server.repair;

import io.tidemark.mysql.compare.JsonLiteral;
import io.tidemark.mysql.compare.Operand;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.protocol.row.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the types inside the JSON documents of some rows of a replica. Not thread-safe. */
final class JsonTypeReader {
  /** A query has paths of about this total length. */
  private static final int MAX_QUERY_PATH_LENGTH = 32 << 10;

  private final CopyGroup copies;
  private final TableQueries queries;
  private final String nodeId;
  private final String condition;

  /** Creates a reader of the rows of {@code nodeId} that match {@code condition}. */
  JsonTypeReader(CopyGroup copies, TableQueries queries, String nodeId, String condition) {
    this.copies = copies;
    this.queries = queries;
    this.nodeId = nodeId;
    this.condition = condition;
  }

  /**
   * Returns by row digest the exact expression of each value of {@code column} whose text does not
   * show its types. Each row has that text at {@code valueIndex}.
   */
  Map<String, String> readExpressions(
      Operand column, Map<String, RawRow> rowsByDigest, int valueIndex)
      throws IOException, InterruptedException {
    if (column.definition().column().type() != ColumnType.JSON) {
      return Map.of();
    }
    Map<String, byte[]> textsByDigest = new HashMap<>();
    rowsByDigest.forEach(
        (digest, row) ->
            textsByDigest.compute(digest, (key, previous) -> row.getBytes(valueIndex)));
    Map<String, List<String>> typesByDigest = new HashMap<>();
    Map<String, List<String>> pendingPaths = new HashMap<>();
    int pendingLength = 0;
    for (Map.Entry<String, byte[]> text : textsByDigest.entrySet()) {
      for (String path : JsonLiteral.listAmbiguousPaths(text.getValue())) {
        pendingPaths.computeIfAbsent(text.getKey(), digest -> new ArrayList<>()).add(path);
        pendingLength += path.length();
        if (pendingLength > MAX_QUERY_PATH_LENGTH) {
          readTypes(column, pendingPaths, typesByDigest);
          pendingPaths.clear();
          pendingLength = 0;
        }
      }
    }
    readTypes(column, pendingPaths, typesByDigest);
    Map<String, String> expressions = new HashMap<>();
    typesByDigest.forEach(
        (digest, types) ->
            expressions.put(
                digest,
                JsonLiteral.formatDocument(
                    Objects.requireNonNull(textsByDigest.get(digest)), types)));
    return expressions;
  }

  /** Appends the types at {@code pathsByDigest} to {@code typesByDigest}. */
  private void readTypes(
      Operand column,
      Map<String, List<String>> pathsByDigest,
      Map<String, List<String>> typesByDigest)
      throws IOException, InterruptedException {
    if (pathsByDigest.isEmpty()) {
      return;
    }
    for (RawRow row :
        copies.queryNode(nodeId, queries.formatJsonTypeQuery(column, pathsByDigest, condition))) {
      if (pathsByDigest.containsKey(row.getString(0))) {
        typesByDigest
            .computeIfAbsent(row.getString(0), digest -> new ArrayList<>())
            .addAll(List.of(row.getString(1).split(",", -1)));
      }
    }
  }
}
