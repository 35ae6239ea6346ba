package io.tidemark.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventJsonTest {
  @Test
  void writesTheDebeziumEnvelope() throws IOException {
    TableName table = new TableName("shop", "orders");
    var schema = new TableSchema(table, List.of(Column.of("id", ColumnType.BIGINT)), List.of(0));
    Token token = new Token(1, 3, 9, 0);
    var event =
        new ChangeEvent(
            token,
            Operation.CREATE,
            table,
            schema,
            Key.of(7),
            null,
            Row.of(schema, 7),
            null,
            new TransactionInfo("uuid:9", 1000, 2));
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      EventJson.writeEvent(generator, event, null, false);
    }
    String expected =
        """
        {"token": "%s", "op": "c", "key": {"id": 7}, "before": null, "after": {"id": 7},
         "source": {"shard": 3, "db": "shop", "table": "orders", "gtid": "uuid:9", "ts_ms": 1000},
         "transaction": {"id": "uuid:9", "total_order": 1, "event_count": 2}}
        """;
    assertThat(Json.MAPPER.readTree(text.toString()))
        .isEqualTo(Json.MAPPER.readTree(expected.formatted(token)));
  }
}
