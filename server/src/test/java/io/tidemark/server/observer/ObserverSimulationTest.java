package io.tidemark.server.observer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.consensus.RetentionGuard;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.fetch.LogFetcher;
import io.tidemark.server.fetch.TestShardLog;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import io.tidemark.server.watermark.Watermarks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs an observer's production follower, fetcher and log against three sources in virtual time,
 * through seeded partitions, lag, failovers, retention, crashes, disk losses and forks.
 */
class ObserverSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.observer.seeds", 12);
  private static final int STEP_COUNT = 60;

  @TempDir private Path directory;
  private final Map<String, Integer> countsByCase = new TreeMap<>();

  @Test
  void followsTheCommittedLogOrStopsWithItsEntries() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (Run run = new Run(directory.resolve("seed-" + seed), seed)) {
        run.runSteps();
      }
    }
    assertThat(countsByCase).containsKeys("checkpoint", "followed fork", "stopped", "caught up");
  }

  private final class Run implements Closeable {
    private final Path runDirectory;
    private final int seed;
    private final Random random;
    private final TestShardLog shard;

    /** The payload of every entry that was ever committed. */
    private final Map<EntryId, byte[]> payloadsById = new HashMap<>();

    private final LogFetcher.Clock clock = TestShardLog.createClock(() -> {});

    private PersistentLog log;
    private StateTracker tracker;
    private Watermarks watermarks;
    private LogFollower follower;
    private int diskCount;

    Run(Path runDirectory, int seed) throws IOException {
      this.runDirectory = runDirectory;
      this.seed = seed;
      random = new Random(seed);
      shard = new TestShardLog(runDirectory, TestTransactions.GENESIS);
      startObserver();
    }

    void runSteps() throws Exception {
      for (int step = 0; step < STEP_COUNT; step++) {
        injectEvent(shard.getNode(TestShardLog.NODE_IDS.get(random.nextInt(3))));
        if (random.nextInt(3) == 0) {
          runObserver();
        }
      }
      for (String nodeId : TestShardLog.NODE_IDS) {
        shard.getNode(nodeId).isReachable = true;
      }
      shard.catchUpNodes();
      boolean hasDiscardedEntry = !isInShardLog(log.getAppliedId());
      EntryId lastId = log.getAppliedId();
      long lastPosition = watermarks.durable().get();
      for (int step = 0; step < 5; step++) {
        runObserver();
      }
      if (tracker.hasDiverged()) {
        assertThat(hasDiscardedEntry).as("seed %d stops only for a discarded entry", seed).isTrue();
        assertThat(log.getAppliedId()).as("seed %d keeps its entries", seed).isEqualTo(lastId);
        assertThat(tracker.getState().isRecovering()).isTrue();
        countCase("stopped");
      } else {
        assertThat(log.getAppliedId())
            .as("seed %d catches up from position %d", seed, lastPosition)
            .isEqualTo(shard.getLastId());
        countCase(
            log.getCommittedLog().getLineage().forks().isEmpty() ? "caught up" : "followed fork");
      }
    }

    private void injectEvent(TestShardLog.TestNode node) throws IOException {
      int choice = random.nextInt(100);
      if (choice < 35) {
        shard.appendTransactions(1 + random.nextInt(60), 1000);
      } else if (choice < 60) {
        node.catchUp();
        node.primaryVisible = random.nextInt(shard.entries.size());
      } else if (choice < 72) {
        node.isReachable = !node.isReachable;
      } else if (choice < 82) {
        shard.catchUpNodes();
        for (String nodeId : TestShardLog.NODE_IDS) {
          shard.getNode(nodeId).applyRetention();
        }
      } else if (choice < 88) {
        shard.startTerm();
      } else if (choice < 98) {
        diskCount += choice < 90 ? 1 : 0;
        log.close();
        startObserver();
      } else {
        recordEntries();
        int observerIndex = (int) log.getAppliedId().index();
        int keptIndex =
            random.nextBoolean()
                ? shard.entries.size()
                : Math.max(2, Math.min(shard.entries.size(), observerIndex - random.nextInt(5)));
        shard.forkLog(keptIndex, TestShardLog.NODE_IDS);
      }
    }

    private void startObserver() throws IOException {
      Path logDirectory = runDirectory.resolve("observer-" + diskCount);
      log =
          new PersistentLog(
              logDirectory, TestShardLog.SETTINGS, Map.of(), InstantSource.fixed(Instant.EPOCH));
      tracker = new StateTracker("d");
      watermarks = new Watermarks();
      var fetcher = new LogFetcher(TestShardLog.NODE_IDS, shard, clock, Duration.ofSeconds(2));
      var retention = new RetentionGuard(logDirectory, () -> new ShardMembers(List.of()));
      follower =
          new LogFollower(
              new LogFollower.Context(0, log, retention, tracker, watermarks, fetcher, clock));
      follower.openLog();
    }

    private void runObserver() throws Exception {
      recordEntries();
      EntryId previousId = log.getAppliedId();
      EntryId previousBaseId = log.getBaseId();
      boolean hasDiscardedWrite = hasDiscardedTransaction();

      follower.fetchEntries();

      if (!log.getBaseId().equals(previousBaseId)) {
        countCase("checkpoint");
      }
      if (hasDiscardedWrite) {
        assertThat(log.getAppliedId())
            .as("seed %d keeps a discarded write", seed)
            .isEqualTo(previousId);
      }
      assertThat(tracker.getState().failure() == null || tracker.hasDiverged())
          .as("seed %d: %s", seed, tracker.getState())
          .isTrue();
      assertThat(watermarks.primaryVisible().get()).isLessThanOrEqualTo(watermarks.durable().get());
      for (StoredEntry entry : readEntries()) {
        assertThat(entry.payload())
            .as("seed %d, entry %s", seed, entry.getId())
            .isEqualTo(payloadsById.get(entry.getId()));
      }
      watermarks.publishSynced(0, watermarks.durable().get());
      follower.maintainLog();
    }

    private boolean hasDiscardedTransaction() throws IOException {
      return readEntries().stream()
          .anyMatch(
              entry ->
                  !isInShardLog(entry.getId()) && EntryCodec.completesTransaction(entry.payload()));
    }

    private List<StoredEntry> readEntries() throws IOException {
      return log.getCommittedEntries()
          .readEntries(log.getBaseId().index() + 1, log.getAppliedId().index(), Integer.MAX_VALUE);
    }

    private boolean isInShardLog(EntryId id) {
      return id.index() == 0
          || (id.index() <= shard.entries.size()
              && shard.entries.get((int) id.index() - 1).getId().equals(id));
    }

    private void recordEntries() {
      shard.entries.forEach(entry -> payloadsById.putIfAbsent(entry.getId(), entry.payload()));
    }

    private void countCase(String name) {
      countsByCase.merge(name, 1, Integer::sum);
    }

    @Override
    public void close() throws IOException {
      try (shard) {
        log.close();
      }
    }
  }
}
