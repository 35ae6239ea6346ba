package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardOffsetsTest {
  private static final Token TOKEN = Token.endOf(1, 0, 9);

  private final MemoryOffsetStorage storage = new MemoryOffsetStorage();

  @Test
  void addedTablesFailUnlessTheirModeIsSet() {
    storeOffset(createOffsets(0, 1, Map.of("tables", "shop.orders,crm.*")));
    assertThat(createOffsets(0, 1, Map.of("tables", "crm.leads")).restoreStart(storage))
        .isEqualTo(StartPosition.after(TOKEN));
    String tables = "shop.orders,shop.payments";
    assertThatThrownBy(() -> createOffsets(0, 1, Map.of("tables", tables)).restoreStart(storage))
        .hasMessageContaining("[shop.payments]");
    assertThat(
            createOffsets(0, 1, Map.of("tables", tables, "added.tables.mode", "snapshot"))
                .restoreStart(storage))
        .isEqualTo(StartPosition.snapshotAfter(TOKEN));
  }

  @Test
  void anotherSelectionCountsAsAddedTables() {
    String first = "[{\"table\":\"shop.orders\",\"where\":{\"tenant\":[1,2]}}]";
    storeOffset(createOffsets(0, 1, Map.of("select", first)));

    assertThat(
            createOffsets(0, 1, Map.of("select", first.replace("1,2", "2, 1")))
                .restoreStart(storage))
        .isEqualTo(StartPosition.after(TOKEN));
    String second = first.replace("2", "3");
    for (var settings : List.of(Map.of("select", second), Map.of("tables", "shop.orders"))) {
      assertThatThrownBy(() -> createOffsets(0, 1, settings).restoreStart(storage))
          .hasMessageContainingAll("'select'", "added.tables.mode");
    }
    assertThat(
            createOffsets(0, 1, Map.of("select", second, "added.tables.mode", "snapshot"))
                .restoreStart(storage))
        .isEqualTo(StartPosition.snapshotAfter(TOKEN));
    assertThatThrownBy(() -> createOffsets(0, 1, Map.of("select", first, "tables", "shop.orders")))
        .hasMessageContaining("select contradicts tables");
    assertThatThrownBy(() -> createOffsets(0, 1, Map.of("select", "[{}]")))
        .hasMessageContaining("without the field 'table'");
  }

  @Test
  void onlyAnAddedShardStartsAtItsFirstEvent() {
    Map<String, String> settings = Map.of("snapshot.mode", "no_data");
    storeOffset(createOffsets(0, 2, settings));
    ShardOffsets restarted = createOffsets(0, 3, settings);
    restarted.restoreStart(storage);
    storeOffset(restarted);
    assertThat(createOffsets(1, 3, settings).restoreStart(storage))
        .isEqualTo(StartPosition.latest());
    ShardOffsets added = createOffsets(2, 3, settings);
    assertThat(added.restoreStart(storage)).isEqualTo(StartPosition.earliest());
    assertThatThrownBy(
            () -> added.checkStart(new EventBatch(List.of(), Token.endOf(1, 2, 5), null)))
        .hasMessageContaining("first 5 transactions");
  }

  @Test
  void storedNamedPositionOverridesTheSnapshotMode() {
    ShardOffsets offsets = createOffsets(0, 1, Map.of("snapshot.mode", "no_data"));
    for (StartPosition position : StartPosition.Named.values()) {
      storage.storeOffset(offsets.getPartition(), offsets.createOffset(position));
      assertThat(offsets.restoreStart(storage)).isEqualTo(position);
      assertThat(offsets.isStartStored(storage)).isFalse();
    }
  }

  private void storeOffset(ShardOffsets offsets) {
    storage.storeOffset(offsets.getPartition(), offsets.createOffset(StartPosition.after(TOKEN)));
  }

  private static ShardOffsets createOffsets(
      int shard, int shardCount, Map<String, String> settings) {
    return new ShardOffsets(shard, shardCount, ShardConverterTest.createConfig(settings));
  }
}
