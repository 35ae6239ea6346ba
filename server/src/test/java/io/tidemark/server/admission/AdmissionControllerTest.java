package io.tidemark.server.admission;

import static io.tidemark.server.admission.OverloadSimulation.LIVE_RATE;
import static io.tidemark.server.admission.OverloadSimulation.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.server.admission.OverloadSimulation.Result;
import io.tidemark.server.admission.OverloadSimulation.Subscriber;
import io.tidemark.server.security.KeyQuota;
import io.tidemark.server.security.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class AdmissionControllerTest {
  private static final int FAR_BEHIND = 50_000_000;
  private static final int LIVE_LAG = 10;

  private OverloadSimulation simulation = new OverloadSimulation(1);

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.5, 0.9})
  void keepsAnOverloadedLinkBusyAndItsQueueShortAndThenRecovers(double capacityFraction) {
    List<Subscriber> subscribers = simulation.addSubscribers(150, "key", 0);
    simulation.runSeconds(5);

    simulation.linkRate = capacityFraction * 150 * LIVE_RATE;
    simulation.runSeconds(capacityFraction < 0.5 ? 20 : 10);
    Result overloaded = simulation.runSeconds(50);

    assertThat(overloaded.receivedRate()).isGreaterThan(0.9 * simulation.linkRate);
    assertThat(overloaded.getDelayMs(0.5)).isLessThan(5);
    assertThat(overloaded.getDelayMs(0.95)).isLessThan(OverloadSimulation.LINK_QUEUE_MS / 4.0);
    assertThat(subscribers).allMatch(subscriber -> subscriber.maxSilenceNs < 10_000 * MS);

    simulation.linkRate = 4 * 150 * LIVE_RATE;
    simulation.runSeconds(35);

    assertThat(subscribers).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
    assertThat(simulation.controller.scheduler.isLimited()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesLiveConsumersThenReplaysThenSnapshots(boolean isNode) {
    simulation.hasPeers = isNode;
    simulation.linkRate = 200 * LIVE_RATE;
    List<Subscriber> live = simulation.addSubscribers(100, "live", 0);
    simulation.runSeconds(5);
    Subscriber snapshot = simulation.addSnapshot("snapshot");
    List<Subscriber> replays = simulation.addSubscribers(20, "replay", FAR_BEHIND);
    simulation.runSeconds(10);
    long replayedCount = -countEvents(replays);
    long scannedCount = -snapshot.eventCount;

    Result result = simulation.runSeconds(30);

    replayedCount += countEvents(replays);
    scannedCount += snapshot.eventCount;
    assertThat(live).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
    assertThat(result.receivedRate()).isGreaterThan(0.9 * simulation.linkRate);
    assertThat(result.getDelayMs(0.95)).isLessThan(OverloadSimulation.LINK_QUEUE_MS / 4.0);
    assertThat(scannedCount).isBetween(replayedCount / 10, replayedCount / 5);
  }

  @Test
  void givesAKeyWithOneReplayAShareBesideAKeyWithMany() {
    simulation.linkRate = 100 * LIVE_RATE;
    simulation.runSeconds(2);
    List<Subscriber> many = simulation.addSubscribers(50, "many", FAR_BEHIND);
    List<Subscriber> one = simulation.addSubscribers(1, "one", FAR_BEHIND / 2);

    simulation.runSeconds(40);

    assertThat(countEvents(one)).isGreaterThan(countEvents(many) / 6);
  }

  @Test
  void limitsEvenLiveConsumersOnAPrimary() {
    simulation.isPrimary = true;
    simulation.addSubscribers(150, "key", 0);
    simulation.runSeconds(5);

    simulation.linkRate = 0.9 * 150 * LIVE_RATE;
    Result result = simulation.runSeconds(4);

    assertThat(result.getDelayMs(0.99)).isLessThan(OverloadSimulation.LINK_QUEUE_MS / 2.0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void neverDelaysLiveConsumersOfANoisyMachine(long seed) {
    simulation = new OverloadSimulation(seed);
    List<Subscriber> subscribers = simulation.addSubscribers(20, "key", 0);

    for (int second = 0; second < 40; second++) {
      long delayNs = simulation.random.nextInt(3) == 0 ? 200 * MS : MS;
      simulation.foreignDelayNs = () -> delayNs;
      simulation.runSeconds(1);
      assertThat(subscribers).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.5, 1})
  void keepsMostOfTheThroughputUnderADelayWithAnotherCause(double delayedFraction) {
    simulation.linkRate = 100 * LIVE_RATE;
    simulation.runSeconds(2);
    simulation.foreignDelayNs =
        () ->
            (simulation.random.nextDouble() < delayedFraction
                    ? 5 + simulation.random.nextInt(20)
                    : 1)
                * MS;
    simulation.addSubscribers(20, "key", FAR_BEHIND);

    Result result = simulation.runSeconds(60);

    assertThat(result.receivedRate()).isGreaterThan(0.75 * simulation.linkRate);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsConsumersLiveOnAStallingMachineBesideOneThatIsBehind(long seed) {
    simulation = new OverloadSimulation(seed);
    List<Subscriber> live = simulation.addSubscribers(150, "key", 0);
    simulation.runSeconds(5);
    simulation.stallRandomly(30);
    simulation.runSeconds(1);
    // Its credit allows little more than the rate of the log, like that of a starved consumer.
    simulation.addSubscribers(1, "key", FAR_BEHIND).get(0).creditBytes = 2 << 10;

    for (int second = 0; second < 30; second++) {
      simulation.runSeconds(1);
      assertThat(live).allMatch(subscriber -> subscriber.getLag() < 300);
    }
  }

  @Test
  void limitGrowsQuicklyWhileTheMachineKeepsStalling() {
    simulation.linkRate = 20 * LIVE_RATE;
    simulation.runSeconds(2);
    simulation.addSubscribers(20, "key", FAR_BEHIND);
    simulation.runSeconds(20);
    simulation.linkRate = 10 * LIVE_RATE;
    simulation.runSeconds(2);

    simulation.linkRate = 1000 * LIVE_RATE;
    simulation.stallRandomly(30);
    simulation.runSeconds(2);

    assertThat(simulation.controller.scheduler.getRateLimit()).isGreaterThan(100 * LIVE_RATE);
  }

  @Test
  void doesNotLimitConsumersThatAreAllBehindForTheirOwnDelay() {
    List<Subscriber> subscribers = simulation.addSubscribers(150, "key", 0);
    simulation.runSeconds(5);

    // A round trip waits behind the events that its consumer has yet to handle.
    simulation.stepAction =
        () ->
            subscribers.forEach(
                subscriber ->
                    subscriber.ownDelayNs = subscriber.subscription.isBehind() ? 100 * MS : 0);
    subscribers.forEach(subscriber -> subscriber.creditBytes = 0);
    simulation.runSeconds(3);
    subscribers.forEach(subscriber -> subscriber.creditBytes = 300);
    simulation.runSeconds(5);

    assertThat(subscribers).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
  }

  @ParameterizedTest
  @CsvSource({"1000, 2500", "2000, 5000", "2000, 10000"})
  void gainsOnTheLogBesideRecurringDelaysWithAnotherCause(int delayedMs, int periodMs) {
    List<Subscriber> subscribers = simulation.addSubscribers(150, "key", 0);
    simulation.linkRate = 1.5 * 150 * LIVE_RATE;
    simulation.runSeconds(5);
    subscribers.forEach(subscriber -> subscriber.creditBytes = 0);
    simulation.runSeconds(10);
    int[] timeMs = {0};
    simulation.stepAction = () -> timeMs[0]++;
    simulation.foreignDelayNs = () -> timeMs[0] % periodMs < delayedMs ? 15 * MS : MS;
    subscribers.forEach(subscriber -> subscriber.creditBytes = 256 << 10);

    assertThat(simulation.runSeconds(60).receivedRate()).isGreaterThan(150 * LIVE_RATE);
  }

  @Test
  void countsASubscriberOfBulkTransactionsAsLive() {
    Subscriber subscriber = simulation.addSubscribers(1, "key", 0).get(0);
    int[] timeMs = {0};
    simulation.stepAction =
        () -> {
          simulation.gatePosition += ++timeMs[0] % 100 == 0 ? 2500 : 0;
          assertThat(subscriber.subscription.isBehind()).isFalse();
        };
    simulation.runSeconds(5);
    assertThat(subscriber.eventCount).isGreaterThan(49 * 2500);
  }

  @Test
  void ignoresTheDelayOfOneSlowLiveConsumer() {
    simulation.linkRate = 100 * LIVE_RATE;
    Subscriber slow = simulation.addSubscribers(1, "slow", 0).get(0);
    simulation.runSeconds(2);
    simulation.addSubscribers(20, "key", FAR_BEHIND);
    simulation.runSeconds(10);

    slow.ownDelayNs = 300 * MS;
    Result result = simulation.runSeconds(10);

    assertThat(result.receivedRate()).isGreaterThan(0.9 * simulation.linkRate);
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "0, 1265000"})
  void holdsAKeyToItsQuotaWithoutRefusalsUntilItIsLifted(long readsPerSecond, long bytesPerSecond) {
    List<Subscriber> limited = simulation.addSubscribers(48, "limited", 0);
    List<Subscriber> others = simulation.addSubscribers(2, "other", 0);
    simulation.subscribers.forEach(subscriber -> subscriber.readsBack = true);
    simulation.runSeconds(1);
    simulation
        .getPrincipal("limited")
        .setQuota(new KeyQuota("default", 1, readsPerSecond, bytesPerSecond));
    long eventCount = -countEvents(limited);

    simulation.runSeconds(30);

    double eventRate = (eventCount + countEvents(limited)) / 30.0;
    assertThat(eventRate)
        .isCloseTo(readsPerSecond + bytesPerSecond * 1000 / LIVE_RATE, withinPercentage(5));
    assertThat(limited)
        .allMatch(subscriber -> subscriber.refusalCount == 0)
        .allMatch(subscriber -> subscriber.maxSilenceNs < 1000 * MS)
        .allMatch(subscriber -> subscriber.eventCount > 1000 + 30 * eventRate / 48 / 2);
    assertThat(others).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);

    simulation.getPrincipal("limited").setQuota(KeyQuota.UNLIMITED);
    simulation.runSeconds(5);

    assertThat(limited).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
  }

  @Test
  void readQuotaDoesNotLimitAConsumerThatDoesNotRead() {
    simulation.getPrincipal("key").setQuota(new KeyQuota("default", 1, 800, 0));
    List<Subscriber> subscribers = simulation.addSubscribers(2, "key", 0);

    simulation.runSeconds(10);

    assertThat(subscribers).allMatch(subscriber -> subscriber.getLag() < LIVE_LAG);
  }

  @Test
  void otherReadsOfAKeyDoNotStopItsEvents() {
    Principal principal = simulation.getPrincipal("key");
    principal.setQuota(new KeyQuota("default", 1, 1000, 0));
    KeyUsage usage = simulation.controller.getUsage(principal);
    usage.admitRead(1100);
    simulation.stepAction =
        () -> {
          usage.getLimiter().tryAdmitRead(1);
          usage.getLimiter().tryAdmitRead(1);
        };
    List<Subscriber> subscribers = simulation.addSubscribers(1, "key", 0);

    simulation.runSeconds(20);

    assertThat(countEvents(subscribers)).isBetween(2000L, 20_000L);
  }

  @Test
  void admitsTheReadBackOfAnEventThatExceedsTheByteQuota() {
    Principal principal = simulation.getPrincipal("key");
    principal.setQuota(new KeyQuota("default", 1, 0, KeyQuota.MIN_BYTES_PER_SECOND));
    KeyUsage usage = simulation.controller.getUsage(principal);
    usage.recordEvents(1, 4 << 20);
    usage.recordSentBytes(4 << 20);

    assertThat(usage.getLimiter().tryAdmitRead(1)).isTrue();
    assertThat(usage.getLimiter().getEventDelayNs()).isGreaterThan(60_000 * MS);

    usage.recordSentBytes(1 << 20);
    assertThat(usage.getLimiter().tryAdmitRead(1)).isFalse();
  }

  @Test
  void refusesReadsFarBeyondTheQuota() {
    Principal principal = simulation.getPrincipal("key");
    principal.setQuota(new KeyQuota("default", 1, 100, 0));
    KeyUsage usage = simulation.controller.getUsage(principal);
    usage.admitRead(200);

    assertThatThrownBy(() -> usage.admitRead(1)).hasMessageContaining("reads_per_second=100");

    simulation.runSeconds(1);
    usage.admitRead(1);
    assertThat(usage.createReport())
        .returns(201L, UsageReport.Key::reads)
        .returns(1L, UsageReport.Key::refusedReads);
  }

  private static long countEvents(List<Subscriber> subscribers) {
    return subscribers.stream().mapToLong(subscriber -> subscriber.eventCount).sum();
  }
}
