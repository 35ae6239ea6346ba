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
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private final MemoryOffsetStorage storage = new MemoryOffsetStorage();
  private final List<ShardSource> readers = new ArrayList<>();

  @Test
  void shardSendsNoRowBeforeItsStartIsStored() throws Exception {
    try (var client = new InMemoryClient(2, DAYS);
        var failures = new ShardFailures("start", List.of(0, 1), InstantSource.system())) {
      RecordPoller poller = createPoller(client, failures, InstantSource.system());
      client.putRow(0, "shop.days", "1970-01-02");
      client.putRow(1, "shop.days", "1970-01-03");
      SourceRecord firstStart = poller.pollRecords().get(0);
      SourceRecord secondStart = poller.pollRecords().get(0);
      assertThat(poller.pollRecords()).isEmpty();

      storeOffset(secondStart);
      assertThat(pollRowKeys(poller)).containsExactly("Struct{day=2}");
      assertThat(poller.pollRecords()).isEmpty();
      storeOffset(firstStart);
      assertThat(pollRowKeys(poller)).containsExactly("Struct{day=1}");
    }
  }

  @Test
  void shardFailsIfTheRecordOfItsStartIsDropped() throws Exception {
    try (var client = new InMemoryClient(1, DAYS);
        var failures = new ShardFailures("dropped", List.of(0), InstantSource.system())) {
      RecordPoller poller = createPoller(client, failures, InstantSource.system());
      poller.recordDrop(poller.pollRecords().get(0));
      SourceRecord heartbeat = poller.pollRecords().get(0);
      assertThat(heartbeat.topic()).isEqualTo("__debezium-heartbeat.p");
      poller.recordDrop(heartbeat);
      assertThatThrownBy(poller::pollRecords).hasMessageContaining("__debezium-heartbeat.");
    }
  }

  @Test
  void unexpectedConversionErrorFailsOnlyItsShard() throws Exception {
    var isFirstCall = new AtomicBoolean(true);
    InstantSource failingClock =
        () -> {
          if (isFirstCall.getAndSet(false)) {
            throw new ArithmeticException("injected");
          }
          return Instant.EPOCH;
        };
    try (var client = new InMemoryClient(2, DAYS);
        var failures = new ShardFailures("error", List.of(0, 1), InstantSource.system())) {
      assertThat(createPoller(client, failures, failingClock).pollRecords()).hasSize(1);
      assertThat(failures.getErrorMessages()).containsExactly("shard 0: injected");
    }
  }

  @Test
  void reportsFailedShardsAndContinuesUntilNoneRemains() throws Exception {
    MBeanServer server = ManagementFactory.getPlatformMBeanServer();
    var name = new ObjectName("io.tidemark.kafka:type=shard-failures,connector=\"a,b\",task=0");
    try (var client = new InMemoryClient(3, DAYS);
        var failures = new ShardFailures("a,b", List.of(0, 1, 2), InstantSource.system())) {
      RecordPoller poller = createPoller(client, failures, InstantSource.system());
      for (int shard = 0; shard < 3; shard++) {
        storeOffset(poller.pollRecords().get(0));
      }
      SubscriptionFaults.failShard(readers.get(0).getSubscription(), 0, ErrorCode.POSITION_EXPIRED);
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

  private static List<String> pollRowKeys(RecordPoller poller) throws InterruptedException {
    List<String> keys = List.of();
    while (keys.isEmpty()) {
      keys = getRowKeys(poller.pollRecords());
    }
    return keys;
  }

  private void storeOffset(SourceRecord record) {
    storage.storeOffset(record.sourcePartition(), record.sourceOffset());
  }

  private RecordPoller createPoller(
      InMemoryClient client, ShardFailures failures, InstantSource clock) {
    var config = ShardConverterTest.createConfig(Map.of("heartbeat.interval.ms", "0"));
    var events = new EventConverter(config, InstantSource.system());
    StartPosition start = StartPosition.earliest();
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      var request = SubscriptionRequest.builder().shard(shard).from(start).build();
      var offsets = new ShardOffsets(shard, client.getShardCount(), config);
      var converter = new ShardConverter(offsets, start, config, events, clock);
      readers.add(
          new ShardSource(from -> client.subscribe(request), start, converter, offsets, storage));
    }
    return new RecordPoller(readers, failures);
  }
}
