package io.tidemark.server.topology;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.topology.Topology.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in keeping the topology. It starts no thread, and nothing on the paths of writes,
 * events and failovers calls it. See journal/decisions/topology.md.
 *
 * <p>Thread-safe: all work runs on the context's executor. A future fails with {@code
 * INVALID_REQUEST} or {@code VERSION_CONFLICT} if nothing has changed, and with {@code UNAVAILABLE}
 * if the request should be repeated.
 */
public final class TopologyAgent {
  /** How often {@link #runStep} must be called. */
  public static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyAgent.class);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

  /**
   * The agent's environment.
   *
   * @param executor runs one task at a time; a task may block on the disk
   * @param clock monotonic nanoseconds
   * @param listener receives each new view, on {@code executor}
   */
  public record Context(
      CommandLog log,
      TopologyStore topologyStore,
      VoterStore voterStore,
      TopologyGossip.Network network,
      Executor executor,
      LongSupplier clock,
      RandomGenerator random,
      Consumer<TopologyCache.View> listener) {}

  private final TopologyCache cache;
  private final Context context;
  private final TopologyGossip gossip;
  private final HomeLeader homeLeader;
  private final Map<String, GatewayHeartbeat> unforwardedHeartbeats = new LinkedHashMap<>();
  private TopologyCache.View publishedView;
  private TopologyVersion readLogVersion = TopologyVersion.NONE;
  private long nextReportTimeNs;
  private long nextForwardTimeNs;
  private boolean isStorageFailing;
  private boolean isSecondCopy;

  public TopologyAgent(TopologyCache cache, Context context) {
    this.cache = cache;
    this.context = context;
    publishedView = cache.getView();
    nextReportTimeNs = context.clock().getAsLong();
    nextForwardTimeNs = nextReportTimeNs;
    gossip = new TopologyGossip(cache, context.network(), context.executor(), context.random());
    homeLeader = new HomeLeader(cache, context.log(), gossip, context.executor());
  }

  /** Does the work that is due. Call it on the context's executor. */
  public void runStep() {
    long nowNs = context.clock().getAsLong();
    readLog();
    publishView();
    gossip.sendDueMessages(nowNs);
    if (context.log().getLeaderTerm() != CommandLog.NO_TERM && nowNs - nextReportTimeNs >= 0) {
      nextReportTimeNs = nowNs + REPORT_INTERVAL.toNanos();
      reportVoters();
    }
    if (!unforwardedHeartbeats.isEmpty() && nowNs - nextForwardTimeNs >= 0) {
      nextForwardTimeNs = nowNs + REPORT_INTERVAL.toNanos();
      gossip.forwardHeartbeats(List.copyOf(unforwardedHeartbeats.values()));
      unforwardedHeartbeats.clear();
    }
    homeLeader.runStep(readLogVersion, nowNs);
  }

  /** Applies a changed {@code cluster.yaml}, which has the same node ids in this node's shard. */
  public void setFile(ClusterConfig file) {
    runRequest(
        () -> {
          cache.setFile(file);
          return CompletableFuture.completedFuture(file);
        });
  }

  /** Answers another node's exchange. */
  public CompletableFuture<GossipMessage> handleGossip(GossipMessage request) {
    return runRequest(
        () -> {
          GossipMessage response = gossip.handleRequest(request);
          if (request.isReport() && request.voters() != null) {
            homeLeader.queueReport(request.voters());
          }
          if (request.heartbeats() != null) {
            request.heartbeats().forEach(homeLeader::recordHeartbeat);
          }
          return CompletableFuture.completedFuture(response);
        });
  }

  /**
   * Accepts a gateway's heartbeat on any node of the home shard that has a leader, so that a
   * gateway stays in the topology while it reaches one of them. The change follows later.
   */
  public CompletableFuture<GatewayHeartbeat> handleHeartbeat(GatewayHeartbeat heartbeat) {
    return runRequest(
        () -> {
          if (cache.getShard() != Topology.HOME_SHARD || !context.log().acceptsCommands()) {
            throw TidemarkException.of(
                ErrorCode.UNAVAILABLE,
                "node %s knows no leader of the home shard %d, or that shard is not upgraded"
                    .formatted(cache.getNodeId(), Topology.HOME_SHARD));
          }
          TopologyRules.checkGateway(cache.getTopology(), heartbeat.gateway());
          if (!homeLeader.recordHeartbeat(heartbeat)) {
            unforwardedHeartbeats.put(heartbeat.gateway().id(), heartbeat);
          }
          return CompletableFuture.completedFuture(heartbeat);
        });
  }

  /**
   * Replaces version {@code proposed.version()} by {@code proposed}, and yields the new topology.
   * Only the home shard's leader accepts it.
   */
  public CompletableFuture<Topology> changeTopology(Topology proposed) {
    return runRequest(() -> homeLeader.queueChange(proposed));
  }

  /**
   * Gives a voter id of this node's shard to {@code replacement}, which fences the previous
   * machine. It does not need the home shard. Idempotent.
   *
   * <p>The shard's log decides if the shard has a leader. Otherwise this node decides alone,
   * because the replacement may be what the shard needs to elect one.
   */
  public CompletableFuture<TopologyNode> replaceVoter(TopologyNode replacement) {
    return runRequest(
        () -> {
          readLog();
          Shard voters = cache.getVoters();
          if (replacement.equals(voters.findVoter(replacement.id()))) {
            return CompletableFuture.completedFuture(storeVoter(replacement));
          }
          TopologyRules.checkReplacement(cache.getTopology(), voters, replacement);
          if (!context.log().acceptsCommands()) {
            cache.offerVoter(replacement);
            return CompletableFuture.completedFuture(storeVoter(replacement));
          }
          return commitVoter(replacement)
              .thenApply(
                  committed -> {
                    if (!committed.equals(replacement)) {
                      throw TopologyRules.createConflictError(committed);
                    }
                    return storeVoter(replacement);
                  });
        });
  }

  /**
   * Gives a voter id to the machine of an observer, through the shard's log only, and only in the
   * term in which {@code guard} has permitted it. Idempotent.
   */
  public CompletableFuture<TopologyNode> moveVoter(MoveRequest move, MoveGuard guard) {
    return runRequest(
        () -> {
          long term = context.log().getLeaderTerm();
          readLog();
          publishView();
          Shard voters = cache.getVoters();
          TopologyNode previous = TopologyRules.getVoter(voters, move.nodeId());
          if (move.observerId().equals(previous.machine())) {
            return CompletableFuture.completedFuture(previous);
          }
          TopologyRules.checkMove(voters, move);
          if (term == CommandLog.NO_TERM || !isInTopology(move)) {
            throw TidemarkException.of(
                ErrorCode.UNAVAILABLE,
                "node %s does not lead an upgraded shard whose topology has generation %d of %s"
                    .formatted(cache.getNodeId(), move.generation(), move.nodeId()));
          }
          TopologyNode moved =
              TopologyNode.of(
                  previous.toNodeSpec(cache.getShard()).moveTo(getObserver(move.observerId())));
          TopologyRules.checkReplacement(cache.getTopology(), voters, moved);
          guard.checkMove(move, voters.nodes());
          byte[] command = VoterStore.encodeMove(cache.getClusterId(), moved, voters.nodes());
          return awaitBinding(
                  context.log().submitCommandInTerm(VoterStore.STATE_NAME, command, term))
              .thenApply(this::storeVoter);
        });
  }

  /** If the topology skipped a generation, that machine would stay listed as an observer. */
  private boolean isInTopology(MoveRequest move) {
    TopologyDocument document = cache.getView().document();
    return document != null
        && document.topology().listNodes().stream()
            .anyMatch(
                node -> node.id().equals(move.nodeId()) && node.generation() == move.generation());
  }

  private NodeSpec getObserver(String observerId) {
    return cache.getView().cluster().shards().get(cache.getShard()).observers().stream()
        .filter(node -> node.id().equals(observerId))
        .findAny()
        .orElseThrow(
            () ->
                TidemarkException.of(
                    ErrorCode.UNAVAILABLE,
                    "node %s knows no observer '%s'".formatted(cache.getNodeId(), observerId)));
  }

  private TopologyNode storeVoter(TopologyNode voter) {
    publishView();
    if (isStorageFailing) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "node " + cache.getNodeId() + " cannot store the replacement; see its log");
    }
    return voter;
  }

  private CompletableFuture<TopologyNode> commitVoter(TopologyNode voter) {
    byte[] command = VoterStore.encodeCommand(cache.getClusterId(), voter);
    return awaitBinding(context.log().submitCommand(VoterStore.STATE_NAME, command));
  }

  private CompletableFuture<TopologyNode> awaitBinding(CompletableFuture<byte[]> commit) {
    return commit.handleAsync(
        (result, failure) -> {
          if (failure != null || result.length == 0) {
            throw TidemarkException.of(
                ErrorCode.UNAVAILABLE,
                "shard " + cache.getShard() + " did not confirm the replacement",
                failure);
          }
          TopologyNode committed = VoterStore.decodeResult(result);
          cache.offerCommittedVoter(committed);
          return committed;
        },
        context.executor());
  }

  /** Commits the replacements that the shard's log lacks, and then has the topology copy them. */
  private void reportVoters() {
    Shard voters = cache.getVoters().withGenesisId(context.log().getGenesisId());
    for (TopologyNode voter : voters.nodes()) {
      TopologyNode committed = context.voterStore().findVoter(cache.getClusterId(), voter.id());
      if (voter.generation()
          > (committed == null ? NodeSpec.FIRST_GENERATION : committed.generation())) {
        commitVoter(voter);
        return;
      }
    }
    TopologyDocument document = cache.getView().document();
    // Without a document, the home shard is not upgraded or this node has yet to hear from it.
    if (document == null) {
      return;
    }
    boolean wasSecondCopy = isSecondCopy;
    isSecondCopy = TopologyRules.isSecondCopy(document.topology(), voters);
    if (isSecondCopy && !wasSecondCopy) {
      LOGGER.error(
          "The topology has another log of shard {} on other machines, so clients do not use this one. If it is to replace that log, raise the generation of each moved node in cluster.yaml, renew the certificates and restart these nodes",
          cache.getShard());
    }
    if (cache.getShard() != Topology.HOME_SHARD
        && !isSecondCopy
        && TopologyRules.lacksVoters(document.topology(), voters)) {
      gossip.reportVoters(voters);
    }
  }

  private void readLog() {
    TopologyStore.Entry entry = context.topologyStore().getEntry();
    if (entry != null && !entry.version().equals(readLogVersion)) {
      readLogVersion = entry.version();
      if (entry.version().isAfter(cache.getVersion())) {
        TopologyDocument document = TopologyDocument.parse(entry.json());
        // A data directory can be a copy of another cluster's.
        if (document.topology().clusterId().equals(cache.getClusterId())) {
          cache.offerDocument(document);
        }
      }
    }
    for (NodeSpec node : cache.getFile().shards().get(cache.getShard()).nodes()) {
      TopologyNode committed = context.voterStore().findVoter(cache.getClusterId(), node.id());
      if (committed != null) {
        cache.offerCommittedVoter(committed);
      }
    }
  }

  /** A full disk must not delay a fence, so a view takes effect before it is stored. */
  private void publishView() {
    notifyListener();
    try {
      cache.storeChanges();
      isStorageFailing = false;
    } catch (IOException e) {
      if (!isStorageFailing) {
        LOGGER.warn("Cannot store the topology; retrying: {}", e.toString());
      }
      isStorageFailing = true;
    }
    notifyListener();
  }

  @SuppressWarnings("ReferenceEquality") // The cache replaces its view only after a change.
  private void notifyListener() {
    if (publishedView != cache.getView()) {
      publishedView = cache.getView();
      context.listener().accept(publishedView);
    }
  }

  private <T> CompletableFuture<T> runRequest(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(request, context.executor()).thenCompose(future -> future);
    context.executor().execute(this::runStep);
    return result.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                TidemarkException.unwrapFailure(failure) instanceof IllegalArgumentException e
                    ? TidemarkException.of(
                        ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e)
                    : failure));
  }
}
