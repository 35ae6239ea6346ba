package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;

class ShardOffsetsTest implements OffsetStorageReader {
  private static final Token TOKEN = Token.endOf(1, 0, 9);

  private final Map<Object, Map<String, Object>> stored = new HashMap<>();

  @Test
  void addedTablesFailUnlessTheirModeIsSet() {
    storeOffset(createOffsets(0, 1, Map.of("tables", "shop.orders,crm.*")));
    assertThat(createOffsets(0, 1, Map.of("tables", "crm.leads")).restoreStart(this))
        .isEqualTo(StartPosition.after(TOKEN));
    String tables = "shop.orders,shop.payments";
    assertThatThrownBy(() -> createOffsets(0, 1, Map.of("tables", tables)).restoreStart(this))
        .hasMessageContaining("[shop.payments]");
    assertThat(
            createOffsets(0, 1, Map.of("tables", tables, "added.tables.mode", "snapshot"))
                .restoreStart(this))
        .isEqualTo(StartPosition.snapshotAfter(TOKEN));
  }

  @Test
  void onlyAnAddedShardStartsAtItsFirstEvent() {
    Map<String, String> settings = Map.of("snapshot.mode", "no_data");
    storeOffset(createOffsets(0, 2, settings));
    ShardOffsets restarted = createOffsets(0, 3, settings);
    restarted.restoreStart(this);
    storeOffset(restarted);
    assertThat(createOffsets(1, 3, settings).restoreStart(this)).isEqualTo(StartPosition.latest());
    ShardOffsets added = createOffsets(2, 3, settings);
    assertThat(added.restoreStart(this)).isEqualTo(StartPosition.earliest());
    assertThatThrownBy(
            () -> added.checkStart(new EventBatch(List.of(), Token.endOf(1, 2, 5), null)))
        .hasMessageContaining("first 5 transactions");
  }

  @Override
  public <T> Map<String, Object> offset(Map<String, T> partition) {
    return stored.get(partition);
  }

  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(
      Collection<Map<String, T>> partitions) {
    Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
    partitions.forEach(partition -> offsets.put(partition, offset(partition)));
    return offsets;
  }

  private void storeOffset(ShardOffsets offsets) {
    stored.put(
        offsets.getPartition(), Map.copyOf(offsets.createOffset(StartPosition.after(TOKEN))));
  }

  private static ShardOffsets createOffsets(
      int shard, int shardCount, Map<String, String> settings) {
    return new ShardOffsets(shard, shardCount, ShardConverterTest.createConfig(settings));
  }
}
