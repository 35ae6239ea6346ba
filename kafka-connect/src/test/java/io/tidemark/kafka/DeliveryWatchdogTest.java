package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class DeliveryWatchdogTest {
  private long nowNs;
  private final DeliveryWatchdog watchdog = new DeliveryWatchdog(() -> nowNs);

  @Test
  void interruptsOnlyASenderThatWaitsForATopicWithoutRecords() {
    watchdog.recordCommit(createRecord("working"));
    watchdog.setUnsentRecords(List.of(createRecord("working")));
    nowNs += DeliveryWatchdog.TIMEOUT.toNanos();
    assertThat(watchdog.interruptIfStalled()).as("a pause, or a broker's outage").isNull();

    watchdog.setUnsentRecords(List.of(createRecord("working"), createRecord("missing")));
    assertThat(watchdog.interruptIfStalled()).isNull();
    assertThat(Thread.interrupted()).isFalse();
    nowNs += DeliveryWatchdog.TIMEOUT.toNanos();
    assertThat(watchdog.interruptIfStalled()).isEqualTo("missing");
    assertThat(Thread.interrupted()).isTrue();
  }

  private static SourceRecord createRecord(String topic) {
    return new SourceRecord(Map.of(), Map.of(), topic, null, null);
  }
}
