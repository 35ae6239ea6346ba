package io.tidemark.server.consensus.raft;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static io.tidemark.server.log.TestTransactions.createTransaction;
import static io.tidemark.server.log.TestTransactions.verifyContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts, wipes and deposes real Raft nodes under load. Retention is so short that it races with
 * catching up, snapshots and elections.
 */
@Tag("long")
class RaftStressIT {
  private static final ConsensusSettings SETTINGS =
      new ConsensusSettings(
          Duration.ofMillis(200), 128 << 10, 512 << 10, Duration.ofDays(100_000), 16 << 10);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("raft.seed", 1));
  private final Queue<Map.Entry<Long, Long>> confirmations = new ConcurrentLinkedQueue<>();
  private final NavigableMap<Long, Long> numbersByPosition = new TreeMap<>();
  private long lastNumber;

  @Test
  @Timeout(1800)
  void keepsCopiesEqual(@TempDir Path directory) throws Exception {
    try (TestRaftGroup group = new TestRaftGroup(directory, SETTINGS)) {
      group.startAll();
      group.waitForLeader().getWriter().appendGenesis(GENESIS).get();
      for (int round = 0; round < Integer.getInteger("raft.rounds", 150); round++) {
        appendForRandomTime(group);
        injectFault(group, group.members.get(random.nextInt(3)));
        appendForRandomTime(group);
        verifyCopies(group);
      }
      System.out.println(numbersByPosition.size() + " transactions were verified");
    }
  }

  private void injectFault(TestRaftGroup group, Member member) throws Exception {
    int fault = random.nextInt(6);
    if (fault == 0) {
      group.waitForLeader().getConsensus().transferLeadership(member.config.nodeId());
    } else if (fault == 1) {
      group.waitForLeader().getConsensus().stepDown();
    } else {
      member.stop();
      appendForRandomTime(group);
      if (fault == 2) {
        member.deleteLog();
      } else if (fault == 3) {
        member.deleteMarker();
      }
      if (random.nextBoolean()) {
        Member other = group.getOthers(member).get(random.nextInt(2));
        other.stop();
        appendForRandomTime(group);
        other.start();
      }
      member.start();
    }
  }

  private void appendForRandomTime(TestRaftGroup group) throws InterruptedException {
    for (int step = random.nextInt(1, 400); step > 0; step--) {
      for (Member leader : group.members.stream().filter(Member::isLeader).toList()) {
        long number = ++lastNumber;
        leader
            .getWriter()
            .appendTransactions(List.of(createTransaction(number, random.nextInt(1, 16_000))))
            .thenAccept(position -> confirmations.add(Map.entry(position, number)));
      }
      Thread.sleep(1);
    }
  }

  private void verifyCopies(TestRaftGroup group) throws Exception {
    for (var next = confirmations.poll(); next != null; next = confirmations.poll()) {
      recordTransaction(next.getKey(), next.getValue());
    }
    long lastPosition = numbersByPosition.isEmpty() ? 0 : numbersByPosition.lastKey();
    for (Member member : group.members) {
      group.waitUntil(
          () ->
              member.getState().isCaughtUp() && member.getLog().getLastPosition() >= lastPosition);
      group.waitUntil(() -> verifyRetainedLog(member.getLog()));
      assertThat(member.registry.counter("tidemark.raft.failures").count()).isZero();
    }
  }

  /** Returns false if retention overtook the cursor. */
  private boolean verifyRetainedLog(CommittedLog log) throws IOException {
    try {
      LogCursor cursor = log.openCursor(log.getFirstPosition() - 1);
      for (LoggedTransaction next = cursor.poll(); next != null; next = cursor.poll()) {
        verifyContent(next);
        recordTransaction(next.getPosition(), next.getGtid().number());
      }
      return true;
    } catch (PositionExpiredException e) {
      return false;
    }
  }

  private void recordTransaction(long position, long number) {
    assertThat(numbersByPosition.computeIfAbsent(position, key -> number))
        .as("GTID number at position %d", position)
        .isEqualTo(number);
  }
}
