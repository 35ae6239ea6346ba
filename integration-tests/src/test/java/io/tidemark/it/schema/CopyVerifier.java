package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.query.RowStream;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.StringWriter;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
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
    try (Connection connection = cluster.openConnection(node.mysqlAddress());
        Statement statement = connection.createStatement()) {
      statement.execute(TableReader.SESSION_SQL);
      Set<TableName> tables = new TreeSet<>(TableReader.listTables(connection));
      assertThat(tables).isNotEmpty();
      tables.addAll(mirror.getTableNames());
      for (TableName table : tables) {
        List<Row> rows = selectRows(connection, table);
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

  private static List<Row> selectRows(Connection connection, TableName table) throws SQLException {
    List<Row> rows = new ArrayList<>();
    TableDescription description = TableReader.describeTable(connection, table);
    if (description != null) {
      try (RowStream stream = TableReader.openRows(connection, description)) {
        for (Row row = stream.next(); row != null; row = stream.next()) {
          rows.add(row);
        }
      }
    }
    return rows;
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
    JsonFactory factory = new JsonFactory();
    StringWriter request = new StringWriter();
    try (JsonGenerator generator = factory.createGenerator(request)) {
      generator.writeStartObject();
      generator.writeStringField("token", token.toString());
      generator.writeStringField("table", schema.getTable().toString());
      generator.writeArrayFieldStart("keys");
      for (Row row : expectedRows) {
        RowJson.writeKey(generator, schema, row.getKey(), false);
      }
      generator.writeEndArray();
      generator.writeEndObject();
    }
    try (JsonParser parser = factory.createParser(postJson("/v1/read", request.toString()))) {
      while (parser.nextToken() != JsonToken.START_ARRAY) {
        assertThat(parser.hasCurrentToken()).as("the response has rows").isTrue();
      }
      for (Row expectedRow : expectedRows) {
        assertThat(parser.nextToken())
            .as("%s on %s", expectedRow, node.id())
            .isEqualTo(JsonToken.START_OBJECT);
        assertThat(RowJson.readRow(parser, schema)).isEqualTo(expectedRow);
      }
    }
  }

  private String postJson(String path, String body) throws Exception {
    HttpResponse<String> response = cluster.postJson(node.id(), path, body);
    assertThat(response.statusCode()).as(response::body).isEqualTo(200);
    return response.body();
  }
}
