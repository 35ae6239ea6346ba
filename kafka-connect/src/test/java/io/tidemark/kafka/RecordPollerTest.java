package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.InMemoryClient;
import io.tidemark.client.SubscriptionFaults;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RecordPollerTest {
  private static final TableSchema DAYS =
      new TableSchema(
          new TableName("shop", "days"), List.of(Column.of("day", ColumnType.DATE)), List.of(0));

  @Test
  void reportsFailedShardsAndContinuesUntilNoneRemains() throws Exception {
    MBeanServer server = ManagementFactory.getPlatformMBeanServer();
    var name = new ObjectName("io.tidemark.kafka:type=shard-failures,connector=\"a,b\",task=0");
    try (var client = new InMemoryClient(3, DAYS);
        var failures = new ShardFailures("a,b", List.of(0, 1, 2), InstantSource.system())) {
      RecordPoller poller = createPoller(client, failures);
      SubscriptionFaults.failShard(poller.subscription(), 0, ErrorCode.POSITION_EXPIRED);
      client.putRow(1, "shop.days", "0000-00-00");
      client.putRow(1, "shop.days", "1970-01-02");
      client.putRow(2, "shop.days", "1970-01-03");
      List<SourceRecord> records = new ArrayList<>();
      while (failures.getFailedShardCount() < 2) {
        records.addAll(poller.pollRecords());
      }
      client.putRow(2, "shop.days", "1970-01-04");
      while (getRowKeys(records).size() < 2) {
        records.addAll(poller.pollRecords());
      }
      records.addAll(poller.pollRecords());

      assertThat(getRowKeys(records)).containsExactly("Struct{day=2}", "Struct{day=3}");
      assertThat(server.getAttribute(name, "FailedShardCount")).isEqualTo(2);
      assertThat((String[]) server.getAttribute(name, "ErrorMessages"))
          .satisfiesExactly(
              message -> assertThat(message).isEqualTo("shard 0: POSITION_EXPIRED"),
              message -> assertThat(message).startsWith("shard 1: ").contains("0000-00-00"));
      client.putRow(2, "shop.days", "0000-00-00");
      assertThatThrownBy(poller::pollRecords)
          .hasMessageContainingAll("shard 0: ", "shard 1: ", "shard 2: ");
    }
    assertThat(server.isRegistered(name)).isFalse();
  }

  private static List<String> getRowKeys(List<SourceRecord> records) {
    return records.stream()
        .filter(record -> record.topic().equals("p.shop.days"))
        .map(record -> record.key().toString())
        .toList();
  }

  private static RecordPoller createPoller(InMemoryClient client, ShardFailures failures) {
    var config = ShardConverterTest.createConfig(Map.of());
    var events = new EventConverter(config, InstantSource.system());
    SubscriptionRequest.Builder request = SubscriptionRequest.builder();
    Map<Integer, ShardConverter> converters = new HashMap<>();
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      request.shard(shard).from(shard, StartPosition.earliest());
      var offsets = new ShardOffsets(shard, client.getShardCount(), config);
      converters.put(
          shard,
          new ShardConverter(
              offsets, StartPosition.earliest(), config, events, InstantSource.system()));
    }
    return new RecordPoller(client.subscribe(request.build()), converters, failures);
  }
}
