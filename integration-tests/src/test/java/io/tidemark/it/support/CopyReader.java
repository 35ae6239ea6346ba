package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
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
import java.io.StringWriter;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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
    HttpResponse<String> response = cluster.postJson(node.id(), "/v1/read", request.toString());
    if (response.statusCode() != 200) {
      String code = JSON.readTree(response.body()).findPath("code").asText();
      throw TidemarkException.of(ErrorCode.valueOf(code), response.body());
    }
    List<Row> rows = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(response.body())) {
      while (parser.nextToken() != JsonToken.START_ARRAY) {
        assertThat(parser.hasCurrentToken()).as("the response has rows").isTrue();
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        rows.add(parser.hasToken(JsonToken.VALUE_NULL) ? null : RowJson.readRow(parser, schema));
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
