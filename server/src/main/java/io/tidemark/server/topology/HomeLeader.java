package io.tidemark.server.topology;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.topology.Topology.Shard;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the changes of the topology, one at a time, while this node leads the home shard. Each
 * change builds on the highest version that any reachable node has, which after a restore or fork
 * is not the one in the log. Confined to the topology's thread.
 */
final class HomeLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(HomeLeader.class);
  private static final int MAX_QUEUED_CHANGES = 16;

  /** With JSON escapes, a document of this size fits into a log command and an HTTP request. */
  private static final int MAX_DOCUMENT_LENGTH = 768 << 10;

  /** Gateways that start together share a few versions, each of which every node stores. */
  private static final long GATEWAY_CHANGE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record Change(Topology proposed, CompletableFuture<Topology> result) {}

  private final TopologyCache cache;
  private final CommandLog log;
  private final TopologyGossip gossip;
  private final Executor executor;
  private final Queue<Change> changes = new ArrayDeque<>();
  private final Map<Integer, Shard> reportsByShard = new TreeMap<>();
  private TopologyCache.@Nullable View copiedView;
  private long polledTerm = CommandLog.NO_TERM;
  private TopologyVersion logVersion = TopologyVersion.NONE;
  private boolean isBusy;
  private @Nullable GatewayLeases leases;
  private long leaseTerm = CommandLog.NO_TERM;
  private long nextGatewayChangeNs;

  HomeLeader(TopologyCache cache, CommandLog log, TopologyGossip gossip, Executor executor) {
    this.cache = cache;
    this.log = log;
    this.gossip = gossip;
    this.executor = executor;
  }

  /** Queues the replacement of version {@code proposed.version()} by {@code proposed}. */
  CompletableFuture<Topology> queueChange(Topology proposed) {
    if (changes.size() >= MAX_QUEUED_CHANGES) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED, MAX_QUEUED_CHANGES + " changes of the topology are queued");
    }
    Change change = new Change(proposed, new CompletableFuture<>());
    changes.add(change);
    return change.result();
  }

  /** Queues the voters that a shard's leader has reported. That leader repeats a lost report. */
  void queueReport(Shard voters) {
    reportsByShard.put(voters.shard(), voters);
  }

  /** Returns whether this node leads the home shard, and has therefore used {@code heartbeat}. */
  boolean recordHeartbeat(GatewayHeartbeat heartbeat) {
    if (leases != null) {
      leases.recordHeartbeat(heartbeat);
    }
    return leases != null;
  }

  /**
   * Starts the next poll or commit, unless one is in progress.
   *
   * @param readVersion the log's version, as it was last offered to the cache
   */
  void runStep(TopologyVersion readVersion, long nowNs) {
    logVersion = readVersion;
    long term = cache.getShard() == Topology.HOME_SHARD ? log.getLeaderTerm() : CommandLog.NO_TERM;
    if (term == CommandLog.NO_TERM) {
      leases = null;
      refuseChanges();
      return;
    }
    if (leases == null || leaseTerm != term) {
      leases = new GatewayLeases(nowNs);
      leaseTerm = term;
      nextGatewayChangeNs = nowNs;
    }
    if (isBusy) {
      return;
    }
    TopologyDocument current = cache.getView().document();
    boolean isCommitted = current != null && current.version().equals(logVersion);
    List<RegisteredGateway> listedGateways =
        current == null ? List.of() : current.topology().gateways();
    List<RegisteredGateway> gateways = leases.listLiveGateways(listedGateways, nowNs);
    if (current != null
        && isCommitted
        && (gateways.equals(listedGateways) || nowNs - nextGatewayChangeNs < 0)
        && changes.isEmpty()
        && !hasUncopiedState(current.topology())) {
      return;
    }
    if (polledTerm != term) {
      awaitStep(gossip.pollAllNodes().thenRun(() -> polledTerm = term));
    } else if (current == null) {
      LOGGER.info("Importing the topology from cluster.yaml");
      commitSuccessor(copyState(cache.getTopology()));
    } else if (!isCommitted) {
      LOGGER.info("Adopting topology version {}, which the log lacks", current.version().number());
      commitDocument(current);
    } else if (!changes.isEmpty()) {
      commitChange(current.topology(), changes.remove());
    } else {
      nextGatewayChangeNs = nowNs + GATEWAY_CHANGE_INTERVAL_NS;
      commitSuccessor(copyState(current.topology()).withGateways(gateways));
      reportsByShard.clear();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The cache replaces its view only after a change.
  private boolean hasUncopiedState(Topology current) {
    if (reportsByShard.isEmpty() && copiedView == cache.getView()) {
      return false;
    }
    if (!copyState(current).equals(current)) {
      return true;
    }
    reportsByShard.clear();
    copiedView = cache.getView();
    return false;
  }

  /** Returns {@code current} with the reported voters, and this node's own voters and settings. */
  private Topology copyState(Topology current) {
    Topology result =
        TopologyRules.copyVoters(current, cache.getVoters().withGenesisId(log.getGenesisId()))
            .withSettings(
                cache.getFile().settings().toPlainMap(),
                cache.getFile().mysqlOptions().toPlainMap());
    for (Shard report : reportsByShard.values()) {
      if (report.shard() != Topology.HOME_SHARD) {
        result = TopologyRules.copyVoters(result, report);
      }
    }
    return result;
  }

  private void commitChange(Topology current, Change change) {
    try {
      if (change.proposed().version() != current.version()) {
        throw TidemarkException.of(
            ErrorCode.VERSION_CONFLICT,
            "a concurrent change has made version %d of the topology, but this one is based on version %d"
                .formatted(current.version(), change.proposed().version()));
      }
      TopologyRules.checkChange(current, change.proposed());
      commitSuccessor(change.proposed())
          .whenComplete(
              (topology, failure) -> {
                if (failure == null) {
                  change.result().complete(topology);
                } else {
                  change.result().completeExceptionally(createUnknownOutcomeError(failure));
                }
              });
    } catch (IllegalArgumentException | TidemarkException e) {
      change.result().completeExceptionally(e);
    }
  }

  private CompletableFuture<Topology> commitSuccessor(Topology topology) {
    var document = TopologyDocument.of(topology.withVersion(topology.version() + 1));
    if (document.json().length() > MAX_DOCUMENT_LENGTH) {
      throw new IllegalArgumentException(
          "the topology has %d characters; the limit is %d"
              .formatted(document.json().length(), MAX_DOCUMENT_LENGTH));
    }
    return commitDocument(document);
  }

  private CompletableFuture<Topology> commitDocument(TopologyDocument document) {
    CompletableFuture<Topology> result =
        log.submitCommand(
                TopologyStore.STATE_NAME, TopologyStore.encodeCommand(logVersion, document))
            .thenApplyAsync(
                outcome -> {
                  if (!TopologyStore.isAccepted(outcome)) {
                    throw new IllegalStateException("the log has another version");
                  }
                  cache.offerDocument(document);
                  return document.topology();
                },
                executor);
    awaitStep(result);
    return result;
  }

  private void awaitStep(CompletableFuture<?> step) {
    isBusy = true;
    step.whenCompleteAsync((unused, failure) -> isBusy = false, executor);
  }

  private void refuseChanges() {
    reportsByShard.clear();
    while (!changes.isEmpty()) {
      changes
          .remove()
          .result()
          .completeExceptionally(
              TidemarkException.of(
                  ErrorCode.UNAVAILABLE,
                  "node %s does not lead the home shard %d, or that shard is not upgraded"
                      .formatted(cache.getNodeId(), Topology.HOME_SHARD)));
    }
  }

  private static TidemarkException createUnknownOutcomeError(Throwable cause) {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE,
        "the home shard did not confirm the change; read the topology, and repeat the request",
        cause);
  }
}
