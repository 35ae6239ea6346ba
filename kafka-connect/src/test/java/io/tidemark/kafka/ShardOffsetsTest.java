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
