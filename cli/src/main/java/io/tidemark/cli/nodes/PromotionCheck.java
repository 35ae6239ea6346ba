package io.tidemark.cli.nodes;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.observer.PromotionReport;
import io.tidemark.server.observer.PromotionReport.DataState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decides whether a shard may continue from an observer. Not thread-safe. */
final class PromotionCheck {
  /** An observer lists a voter for {@link PeerStatus#STALE_AGE} after its last response. */
  private static final Duration VOTER_TIMEOUT = PeerStatus.STALE_AGE.multipliedBy(2);

  private final ClusterDirectory directory;
  private final AdminClient client;
  private final int shard;
  private List<NodeStatus> statuses = List.of();
  private List<PromotionReport> reports = List.of();

  PromotionCheck(ClusterDirectory directory, AdminClient client, int shard) {
    this.directory = directory;
    this.client = client;
    this.shard = shard;
  }

  /**
   * Returns the report of {@code observerId}, or throws the reason against its promotion. Waits up
   * to {@code timeout} for observers that are starting.
   */
  PromotionReport checkObserver(String observerId, Duration timeout)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        VOTER_TIMEOUT,
        () -> fetchReports().stream().allMatch(report -> report.liveVoterIds().isEmpty()));
    checkNoVoterReports();
    Polling.waitUntil(
        timeout,
        () -> fetchReports().stream().noneMatch(report -> report.dataState() == DataState.UNKNOWN));
    checkNoVoterReports();
    checkOtherShards();
    PromotionReport observer =
        reports.stream()
            .filter(report -> report.nodeId().equals(observerId))
            .findAny()
            .orElseThrow(() -> createError("observer %s must run", observerId));
    checkData(observer);
    for (PromotionReport other : reports) {
      if (other.dataState() == DataState.UNKNOWN) {
        throw createError("MySQL of observer %s does not start; stop that node", other.nodeId());
      } else if (other.dataState() == DataState.USABLE
          && PromotionReport.LOG_ORDER.compare(other, observer) > 0) {
        throw createError(
            "observer %s has later writes; promote it instead, or stop it to lose them",
            other.nodeId());
      }
    }
    return observer;
  }

  private void checkData(PromotionReport observer) {
    switch (observer.dataState()) {
      case USABLE -> {}
      case UNKNOWN -> throw createError("MySQL of observer %s does not start", observer.nodeId());
      case INCOMPLETE ->
          throw createError(
              "observer %s has no complete copy, because it needs a clone; promote another observer, or restore a backup",
              observer.nodeId());
      case DIVERGED ->
          throw createError(
              "observer %s has diverged from the voters, and lacks all of their writes since then; to lose those, restart it and repeat the command",
              observer.nodeId());
    }
  }

  /** Throws if a voter responds or, in a local cluster, has a process. */
  private List<PromotionReport> fetchReports() throws IOException, InterruptedException {
    statuses = client.fetchStatusesWithObservers(shard);
    for (NodeStatus voter : statuses.stream().filter(NodeStatus::isVoter).toList()) {
      if (voter.role() != NodeRole.DOWN || hasLocalProcess(voter.id())) {
        throw createError(
            "a voter still runs (%s), and may have later writes; use replace-node for the lost ones",
            voter.id());
      }
    }
    reports = new ArrayList<>();
    for (NodeStatus observer : statuses) {
      if (observer.role() != NodeRole.DOWN) {
        reports.add(
            Json.MAPPER.treeToValue(
                client.sendAdminRequest(observer.id(), PromotionReport.PATH, null),
                PromotionReport.class));
      }
    }
    return reports;
  }

  /**
   * A voter that is cut off from this command and the observers can still take the writes of its
   * zone, so one node of another shard in each zone tries to reach it too.
   */
  private void checkOtherShards() throws IOException, InterruptedException {
    Map<String, String> witnessIdsByZone = new TreeMap<>();
    client.fetchStatuses().stream()
        .filter(node -> node.shard() != shard && node.role() != NodeRole.DOWN)
        .forEach(node -> witnessIdsByZone.putIfAbsent(String.valueOf(node.zone()), node.id()));
    for (String witnessId : witnessIdsByZone.values()) {
      for (JsonNode node :
          client.sendAdminRequest(witnessId, "/v1/console/cluster", null).path("nodes")) {
        NodeStatus status = Json.MAPPER.treeToValue(node.path("status"), NodeStatus.class);
        if (status.shard() == shard && status.isVoter() && status.role() != NodeRole.DOWN) {
          throw createError(
              "node %s reaches the voter %s, although this command does not",
              witnessId, status.id());
        }
      }
    }
  }

  private boolean hasLocalProcess(String nodeId) throws IOException {
    return !directory.hasBundles()
        && LocalCluster.open(directory.path()).findProcess(nodeId).isPresent();
  }

  private void checkNoVoterReports() {
    for (PromotionReport report : reports) {
      if (!report.liveVoterIds().isEmpty()) {
        throw createError(
            "observer %s reaches the voters %s, although this command does not",
            report.nodeId(), report.liveVoterIds());
      }
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The module has no dependency on that annotation.
  private CommandException createError(String format, Object... arguments) {
    return new CommandException(
        format.formatted(arguments) + ":\n" + StatusReport.formatTable(statuses));
  }
}
