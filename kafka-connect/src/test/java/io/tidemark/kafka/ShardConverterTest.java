package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.debezium.transforms.ExtractNewRecordState;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class ShardConverterTest {
  private static final List<Column> COLUMNS =
      List.of(Column.of("id", ColumnType.INT), Column.of("day", ColumnType.DATE));
  private static final TableSchema ORDERS =
      new TableSchema(new TableName("shop", "orders"), COLUMNS, List.of(0));

  private Instant now = Instant.EPOCH;
  private long position;
  private ShardConverter converter = createConverter(Map.of());

  @Test
  void producesRecordsThatDebeziumsTransformationFlattens() {
    try (var unwrap = new ExtractNewRecordState<SourceRecord>()) {
      unwrap.configure(
          Map.of(
              "delete.tombstone.handling.mode", "rewrite", "add.fields", "op,table,source.ts_ms"));
      Row row = Row.of(ORDERS, 7, "1970-01-03");
      assertThat(unwrap.apply(convertChange(Operation.CREATE, null, row).get(0)).value())
          .hasToString("Struct{id=7,day=2,__deleted=false,__op=c,__table=orders,__source_ts_ms=5}");
      assertThat(unwrap.apply(convertChange(Operation.DELETE, row, null).get(0)).value())
          .hasToString("Struct{id=7,day=2,__deleted=true,__op=d,__table=orders,__source_ts_ms=5}");
    }
  }

  @Test
  void refusesDebeziumSettingsThatExcludeData() {
    for (String name : List.of("table.include.list", "column.mask.with.4.chars")) {
      assertThatThrownBy(() -> createConverter(Map.of(name, "shop.orders")))
          .hasMessageContaining(name + " is not supported");
    }
  }

  @Test
  void advancesTheOffsetOnlyWithTheTombstone() {
    Map<String, ?> startOffset = convertHeartbeat().get(0).sourceOffset();
    List<SourceRecord> records = convertChange(Operation.DELETE, Row.of(ORDERS, 7, null), null);

    assertThat(records)
        .hasSize(2)
        .allMatch(record -> record.key().toString().equals("Struct{id=7}"));
    assertThat(records.get(0).sourceOffset()).isEqualTo(startOffset);
    assertThat(records.get(1).value()).isNull();
    assertThat(records.get(1).sourceOffset().get("position")).isEqualTo(getEndToken().toString());
  }

  @Test
  void advancesTheOffsetOfIdleTablesOncePerInterval() {

    assertThat(convertHeartbeat())
        .extracting(SourceRecord::topic)
        .containsExactly("__debezium-heartbeat.p");
    position++;
    assertThat(convertHeartbeat()).isEmpty();
    now = now.plusSeconds(10);
    assertThat(convertHeartbeat()).hasSize(1);
    now = now.plusSeconds(10);
    assertThat(convertHeartbeat()).isEmpty();
  }

  @Test
  void advancesTheOffsetPastDroppedRecordsWithoutTheHeartbeatTopic() {
    converter = createConverter(Map.of("heartbeat.interval.ms", "0"));
    assertThat(convertHeartbeat()).extracting(SourceRecord::topic).containsExactly("p");
    List<SourceRecord> kept = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      now = now.plusSeconds(1);
      List<SourceRecord> records =
          second < 100
              ? convertChange(Operation.CREATE, null, Row.of(ORDERS, 7, null))
              : convertHeartbeat();
      for (SourceRecord record : records) {
        if (record.topic().equals("p")) {
          kept.add(record);
        } else {
          converter.recordDrop(record);
        }
      }
    }
    assertThat(kept).hasSize(2);
    assertThat(kept.get(1).sourceOffset().get("position")).isEqualTo(getEndToken().toString());
  }

  @Test
  void givesEveryRecordOfATransactionTheEndOffset() {
    converter = createConverter(Map.of("exactly.once.support", "required"));
    assertThat(convertChange(Operation.DELETE, Row.of(ORDERS, 7, null), null))
        .hasSize(2)
        .allMatch(record -> record.sourceOffset().get("position").equals(getEndToken().toString()));
    assertThat(new TidemarkSourceConnector().exactlyOnceSupport(Map.of()))
        .isEqualTo(ExactlyOnceSupport.SUPPORTED);
  }

  @Test
  void givesEachCascadeItsOwnKeyOrOmitsIt() {
    Row row = Row.of(new TableSchema(ORDERS.getTable(), COLUMNS, List.of()), 7, null);
    assertThat(convertChange(Operation.CASCADE, row, null).get(0).key())
        .isNotNull()
        .isNotEqualTo(convertChange(Operation.CASCADE, row, null).get(0).key());
    converter = createConverter(Map.of("include.cascades", "false"));
    assertThat(convertChange(Operation.CASCADE, row, null))
        .noneMatch(record -> record.topic().contains("cascade"));
  }

  @Test
  void keepsAZeroDateInAHeaderAndRefusesItInAKey() {
    SourceRecord record =
        convertChange(Operation.CREATE, null, Row.of(ORDERS, 7, "0000-00-00")).get(0);
    assertThat(((Struct) record.value()).getStruct("after").get("day")).isNull();
    assertThat(record.headers().lastWithName("tidemark.after.day").value()).isEqualTo("0000-00-00");

    Row row = Row.of(new TableSchema(ORDERS.getTable(), COLUMNS, List.of(1)), 7, "0000-00-00");
    assertThatThrownBy(() -> convertChange(Operation.CREATE, null, row))
        .hasMessageContaining("temporal.as.string");
    converter = createConverter(Map.of("temporal.as.string", "true", "key.include.shard", "true"));
    assertThat(convertChange(Operation.CREATE, null, row).get(0).key())
        .hasToString("Struct{day=0000-00-00,__shard=3}");
  }

  @Test
  void givesDistinctValidTopicsToOtherNamesAndToCascades() {
    Row row = Row.of(new TableSchema(new TableName("a.b", "订单"), COLUMNS, List.of()), 7, null);
    assertThat(convertChange(Operation.DELETE, row, null))
        .extracting(SourceRecord::topic)
        .containsExactly("p.a_u002eb._u8ba2_u5355");
    assertThat(convertChange(Operation.CASCADE, row, null).get(0).topic())
        .startsWith("__tidemark-cascade.p.");
  }

  @Test
  void cascadeCanSetARequiredColumnToNull() {
    var column = new Column("customer", ColumnType.INT, false, false, 0, 0);
    var child = new TableSchema(ORDERS.getTable(), List.of(column), List.of());
    SourceRecord record =
        convertChange(Operation.CASCADE, Row.of(child, 7), Row.of(child, (Object) null)).get(0);
    assertThat(((Struct) record.value()).getStruct("after").get("customer")).isNull();
  }

  @Test
  void refusesInvalidSettingsByName() {
    for (String name : List.of("topic.prefix", "tables", "snapshot.mode")) {
      assertThatThrownBy(() -> createConverter(Map.of(name, "not valid")))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining(name);
    }
  }

  static TidemarkSourceConfig createConfig(Map<String, String> overrides) {
    var properties =
        new HashMap<>(Map.of("tidemark.client.config", "client.json", "topic.prefix", "p"));
    properties.putAll(overrides);
    return new TidemarkSourceConfig(properties);
  }

  private ShardConverter createConverter(Map<String, String> overrides) {
    var config = createConfig(overrides);
    InstantSource clock = () -> now;
    return new ShardConverter(
        new ShardOffsets(3, 4, config),
        config.getInitialPosition(),
        config,
        new EventConverter(config, clock),
        clock);
  }

  private List<SourceRecord> convertChange(Operation operation, Row before, Row after) {
    Row row = after == null ? before : after;
    var event =
        new ChangeEvent(
            new Token(1, 3, ++position, 0),
            operation,
            row.getSchema().getTable(),
            row.getSchema(),
            row.getKey(),
            before,
            after,
            null,
            new TransactionInfo("gtid", 5, 1));
    return converter.convertBatch(new EventBatch(List.of(event), getEndToken(), null));
  }

  private List<SourceRecord> convertHeartbeat() {
    return converter.convertBatch(new EventBatch(List.of(), getEndToken(), null));
  }

  private Token getEndToken() {
    return Token.endOf(1, 3, position);
  }
}
