package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CopyReader;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Compares one node's SELECT results with a consumer's mirror and with that node's token reads. */
record CopyVerifier(TestCluster cluster, NodeStatus node, Token token) {
  private static final int KEYS_PER_READ = 200;

  void assertEqualTo(ShardMirror mirror) throws Exception {
    postJson("/v1/wait", "{\"token\": \"" + token + "\", \"timeout_ms\": 30000}");
    try (CopyReader copy = new CopyReader(cluster, node)) {
      Set<TableName> tables = new TreeSet<>(copy.listTables());
      assertThat(tables).isNotEmpty();
      tables.addAll(mirror.getTableNames());
      for (TableName table : tables) {
        List<Row> rows = copy.selectRows(table);
        assertThat(countDifferences(mirror.getTable(table), rows))
            .as("rows that the mirror has in excess of %s on %s", table, node.id())
            .isEmpty();
        for (int start = 0;
            start < rows.size() && rows.get(0).getKey() != null;
            start += KEYS_PER_READ) {
          assertTokenRead(rows.subList(start, Math.min(rows.size(), start + KEYS_PER_READ)));
        }
      }
    }
  }

  private static Map<Map<String, Object>, Integer> countDifferences(
      TableMirror mirror, List<Row> selectedRows) {
    Map<Map<String, Object>, Integer> counts = new HashMap<>();
    mirror.getRows().forEach(row -> counts.merge(row, 1, Integer::sum));
    selectedRows.forEach(row -> counts.merge(TableMirror.toValueMap(row), -1, Integer::sum));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private void assertTokenRead(List<Row> expectedRows) throws Exception {
    TableSchema schema = expectedRows.get(0).getSchema();
    List<Key> keys = expectedRows.stream().map(Row::getKey).toList();
    assertThat(CopyReader.readRows(cluster, node, token, schema, keys))
        .as("a token read on %s", node.id())
        .isEqualTo(expectedRows);
  }

  private String postJson(String path, String body) throws Exception {
    HttpResponse<String> response = cluster.postJson(node.id(), path, body);
    assertThat(response.statusCode()).as(response::body).isEqualTo(200);
    return response.body();
  }
}
