package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.mysql.query.RowStream;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.io.IOException;
import java.io.StringWriter;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.awaitility.Awaitility;

/** Reads one node's rows, with SQL or with tokens over HTTP. Not thread-safe. */
public final class CopyReader implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Connection connection;

  public CopyReader(TestCluster cluster, NodeStatus node) throws SQLException {
    connection = cluster.openConnection(node.mysqlAddress());
    connection.createStatement().execute(TableReader.SESSION_SQL);
  }

  public Collection<TableName> listTables() throws SQLException {
    return TableReader.listTables(connection);
  }

  /** Returns all rows of {@code table}, or none if it does not exist. */
  public List<Row> selectRows(TableName table) throws SQLException {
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

  public TableSchema readSchema(TableName table) throws SQLException {
    return TableReader.describeTable(connection, table).getSchema();
  }

  /** Returns the first column of each index of {@code table}. */
  public Set<String> listLeadingColumns(TableName table) throws SQLException {
    Set<String> columns = new TreeSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SHOW INDEX FROM "
                    + table.toSql()
                    + " WHERE Seq_in_index = 1 AND Column_name IS NOT NULL")) {
      while (result.next()) {
        columns.add(result.getString("Column_name"));
      }
    }
    return columns;
  }

  /** Like {@link #readRows}, for one request with a single-column {@code where} in each read. */
  public static List<List<Row>> readWhere(
      TestCluster cluster,
      NodeStatus node,
      Token token,
      Map<TableName, TableSchema> schemas,
      List<ReadRequest> requests)
      throws Exception {
    ObjectNode body = JSON.createObjectNode().put("token", token.toString());
    ArrayNode reads = body.putArray("reads");
    for (ReadRequest request : requests) {
      reads
          .addObject()
          .put("table", request.table().toString())
          .putObject("where")
          .putPOJO(request.keyColumns().get(0), request.keys().get(0).getValues().get(0));
    }
    List<List<Row>> results = new ArrayList<>();
    try (JsonParser parser = postRead(cluster, node, JSON.writeValueAsString(body))) {
      seekArray(parser);
      for (ReadRequest request : requests) {
        results.add(parseRows(parser, schemas.get(request.table())));
      }
    }
    return results;
  }

  /** Returns the row of each key, or null. A refusal is thrown as the Java client would. */
  public static List<Row> readRows(
      TestCluster cluster, NodeStatus node, Token token, TableSchema schema, List<Key> keys)
      throws Exception {
    StringWriter request = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(request)) {
      generator.writeStartObject();
      generator.writeStringField("token", token.toString());
      generator.writeStringField("table", schema.getTable().toString());
      generator.writeArrayFieldStart("keys");
      for (Key key : keys) {
        RowJson.writeKey(generator, schema, key, Int64Format.AUTO);
      }
      generator.writeEndArray();
      generator.writeEndObject();
    }
    try (JsonParser parser = postRead(cluster, node, request.toString())) {
      return parseRows(parser, schema);
    }
  }

  private static JsonParser postRead(TestCluster cluster, NodeStatus node, String body)
      throws Exception {
    // A verification can exceed primary_keys_per_second.
    HttpResponse<String> response =
        Awaitility.await("a read that " + node.id() + " admits")
            .atMost(TestCluster.TIMEOUT)
            .pollDelay(Duration.ZERO)
            .pollInSameThread()
            .until(
                () -> cluster.postJson(node.id(), "/v1/read", body),
                candidate -> candidate.statusCode() != ErrorCode.OVERLOADED.getHttpStatus());
    if (response.statusCode() != 200) {
      String code = JSON.readTree(response.body()).findPath("code").asText();
      throw TidemarkException.of(ErrorCode.valueOf(code), response.body());
    }
    return JSON.createParser(response.body());
  }

  private static void seekArray(JsonParser parser) throws IOException {
    while (parser.nextToken() != JsonToken.START_ARRAY) {
      assertThat(parser.hasCurrentToken()).as("the response has rows").isTrue();
    }
  }

  private static List<Row> parseRows(JsonParser parser, TableSchema schema) throws IOException {
    seekArray(parser);
    List<Row> rows = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      rows.add(parser.hasToken(JsonToken.VALUE_NULL) ? null : RowJson.readRow(parser, schema));
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
