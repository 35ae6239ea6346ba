package io.tidemark.server.admin;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.Demotion;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes of its shard's primary that this node has seen, stored in its data directory. One
 * thread calls {@link #recordState}; the other methods are thread-safe.
 */
final class FailoverHistory {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverHistory.class);
  private static final int MAX_CHANGE_COUNT = 100;
  private static final String STARTUP_REASON = "first seen when a node started";
  private static final String UNREPORTED_REASON = "the primary's node stopped responding";

  /** A later report comes from a node that was frozen or partitioned, and is not the cause. */
  private static final long REPORT_TIMEOUT_MS = 1000;

  private final String nodeId;
  private final Path file;
  private volatile List<PrimaryChange> changes = List.of();
  private @Nullable PrimaryChange current;
  private long previousTerm;

  /** Loads the stored history. An unreadable file is logged, and replaced at the next change. */
  FailoverHistory(NodeSpec self) {
    nodeId = self.id();
    file = self.dataDirectory().resolve("failovers.json");
    try {
      if (Files.exists(file)) {
        changes = List.of(Json.MAPPER.readValue(file.toFile(), PrimaryChange[].class));
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot read the failover history {}: {}", file, e.toString());
    }
  }

  /** Returns the changes, newest first. */
  List<PrimaryChange> getChanges() {
    return changes;
  }

  /** Records a new primary. */
  void recordState(ConsensusState state, ShardMembers members, MemberState localState) {
    long nowMs = System.currentTimeMillis();
    String leaderId = state.leaderId();
    boolean isLeaderPrimary =
        nodeId.equals(leaderId)
            ? localState.role() == NodeRole.PRIMARY
            : members.peers().stream()
                .anyMatch(
                    peer -> peer.nodeId().equals(leaderId) && peer.role() == NodeRole.PRIMARY);
    if (leaderId != null && isLeaderPrimary) {
      if (current == null) {
        current =
            changes.stream()
                .limit(1)
                .filter(change -> change.term() == state.term())
                .findFirst()
                .orElse(null);
      }
      if (current == null) {
        storeChange(new PrimaryChange(nowMs, state.term(), null, leaderId, STARTUP_REASON));
      } else if (current.term() != state.term()) {
        previousTerm = current.term();
        storeChange(
            new PrimaryChange(nowMs, state.term(), current.to(), leaderId, UNREPORTED_REASON));
      }
    }
    PrimaryChange change = current;
    if (change != null
        && UNREPORTED_REASON.equals(change.reason())
        && nowMs - change.timeMs() < REPORT_TIMEOUT_MS) {
      Stream.concat(Stream.of(localState), members.peers().stream().map(PeerStatus::state))
          .flatMap(member -> Stream.ofNullable(member.demotion()))
          .filter(demotion -> demotion.term() == previousTerm)
          .map(Demotion::reason)
          .findFirst()
          .ifPresent(
              reason ->
                  storeChange(
                      new PrimaryChange(
                          change.timeMs(), change.term(), change.from(), change.to(), reason)));
    }
  }

  private void storeChange(PrimaryChange change) {
    current = change;
    changes =
        Stream.concat(
                Stream.of(change), changes.stream().filter(other -> other.term() != change.term()))
            .limit(MAX_CHANGE_COUNT)
            .toList();
    try {
      PrivateFiles.write(file, Json.MAPPER.writeValueAsString(changes));
    } catch (IOException e) {
      LOGGER.warn("Cannot write the failover history {}: {}", file, e.toString());
    }
  }
}
