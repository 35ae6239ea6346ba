package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Schema;
import org.junit.jupiter.api.Test;

class ColumnMappingTest {
  @Test
  void mapsVectorToFloatArray() {
    Column column = new Column("embedding", ColumnType.BLOB, false, true, 3, 0);
    TableSchema table = new TableSchema(new TableName("shop", "items"), List.of(column), List.of());
    Row row = Row.of(table, (Object) HexFormat.of().parseHex("0000803f000000c0"));

    ColumnMapping mapping = ColumnMapping.of(column, ShardConverterTest.createConfig(Map.of()));
    Schema schema = mapping.buildSchema(true);
    Object value = mapping.converter().convertValue(row, 0, schema);

    ConnectSchema.validateValue(schema, value);
    assertThat(schema.name()).isEqualTo("io.debezium.data.FloatVector");
    assertThat(value).isEqualTo(List.of(1f, -2f));
  }
}
