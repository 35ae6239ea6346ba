package io.tidemark.server.observer;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Zones;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.ConsensusMetrics;
import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerService;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.RetentionGuard;
import io.tidemark.server.consensus.ServiceRegistry;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.fetch.LogFetcher;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.log.store.UnsupportedFormatException;
import io.tidemark.server.observer.PromotionReport.DataState;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Consensus} of an observer. It fetches the committed log from a voter, and never votes
 * or leads. No voter lists it as a peer. See journal/decisions/observers.md. Thread-safe.
 */
public final class ObserverConsensus implements Consensus, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObserverConsensus.class);
  private static final long REPORT_INTERVAL_MS = 100;
  private static final long MAINTENANCE_INTERVAL_MS = 50;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final long STOP_TIMEOUT_SECONDS = 20;

  private final NodeSpec self;
  private final List<String> voterIds;
  private final PersistentLog log;
  private final Watermarks watermarks;
  private final StateTracker tracker;
  private final VoterTracker voters;
  private final MemberClient client;
  private final LogFetcher fetcher;
  private final LogFollower follower;
  private final LocalMemberState localState = new LocalMemberState();
  private final ServiceRegistry services = new ServiceRegistry();
  private final Map<String, String> failuresByVoter = new ConcurrentHashMap<>();

  /** One thread for each voter's reports, one for fetches and one for the log's maintenance. */
  private final GuardedScheduler executor =
      new GuardedScheduler("observer", ShardSpec.NODES_PER_SHARD + 2);

  private ObserverConsensus(
      Supplier<NodeConfig> configs,
      Supplier<ClientConfig> clientConfigs,
      ConsensusSettings settings,
      Watermarks watermarks,
      Map<String, ReplicatedState> states) {
    this.watermarks = watermarks;
    NodeConfig config = configs.get();
    self = config.self();
    voterIds = orderSources(self, config.getPeers());
    Path directory = ConsensusConfig.of(config, settings).logDirectory();
    log = new PersistentLog(directory, settings.toLogSettings(), states, InstantSource.system());
    tracker = new StateTracker(self.id());
    voters = new VoterTracker(voterIds, tracker, log::getGenesisId, System::nanoTime);
    client = new MemberClient(configs, clientConfigs);
    fetcher =
        new LogFetcher(
            voterIds,
            new MonitoredTransport(client, voters),
            LogFetcher.Clock.SYSTEM,
            FETCH_TIMEOUT);
    follower =
        new LogFollower(
            new LogFollower.Context(
                self.shard(),
                log,
                new RetentionGuard(directory, voters::getMembers),
                tracker,
                watermarks,
                fetcher,
                LogFetcher.Clock.SYSTEM));
  }

  /**
   * Opens the log, and follows the voters in the background.
   *
   * @param clientConfigs gives the current addresses and authorities
   * @param states the replicated states by name, which must be those of the voters
   * @throws UnsupportedFormatException if a later release has written the log
   */
  public static ObserverConsensus start(
      Supplier<NodeConfig> configs,
      Supplier<ClientConfig> clientConfigs,
      ConsensusSettings settings,
      Watermarks watermarks,
      Map<String, ReplicatedState> states,
      MeterRegistry registry)
      throws UnsupportedFormatException {
    var consensus = new ObserverConsensus(configs, clientConfigs, settings, watermarks, states);
    try {
      consensus.follower.openLog();
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      consensus.tracker.setFailure(e.toString());
    }
    ConsensusMetrics.register(registry, consensus, consensus.log);
    consensus.startTasks();
    return consensus;
  }

  /** Serves the requests of the voters and of {@code nodes promote} from now on. */
  public void addTo(HttpRouter router) {
    client.addServiceRoute(router, voterIds::contains, services);
    router.addRoute(
        HttpMethod.GET,
        PromotionReport.PATH,
        HttpRouter.Access.ADMIN_KEY,
        request -> ApiResponse.ofJson(createPromotionReport()).toFuture());
  }

  @Override
  public boolean isVoter() {
    return false;
  }

  @Override
  public ConsensusState getState() {
    return tracker.getState();
  }

  @Override
  public boolean isCurrentWithin(Duration maxStaleness) {
    return tracker.isCurrentWithin(maxStaleness);
  }

  @Override
  public CommittedLog getLog() {
    return log.getCommittedLog();
  }

  @Override
  public void addListener(Runnable listener) {
    tracker.addListener(listener);
  }

  @Override
  public LogWriter openWriter(long term) {
    throw createNotVoterError();
  }

  @Override
  public boolean transferLeadership(String nodeId) {
    return false;
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    return CompletableFuture.failedFuture(createNotVoterError());
  }

  @Override
  public CompletableFuture<?> forkLogAfterLoss(long term) {
    return CompletableFuture.failedFuture(createNotVoterError());
  }

  @Override
  public void stepDown() {}

  @Override
  public void startElection(long term) {}

  @Override
  public LocalMemberState getLocalState() {
    return localState;
  }

  @Override
  public ShardMembers getMembers() {
    return voters.getMembers();
  }

  @Override
  public void forceRecover() {}

  @Override
  public CompletableFuture<byte[]> submitCommand(String stateName, byte[] command) {
    return CompletableFuture.failedFuture(createNotVoterError());
  }

  @Override
  public boolean isEnabled(NodeCapability capability) {
    return voters.isEnabled(capability);
  }

  @Override
  public void registerService(String serviceName, PeerService service) {
    services.registerService(serviceName, service);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String peerId, String serviceName, byte[] request, Duration timeout) {
    return client.sendRequest(peerId, serviceName, request, timeout);
  }

  @Override
  public void close() throws IOException {
    // No interrupt: it would close the log's file channels.
    executor.shutdown();
    try (log) {
      if (!executor.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        LOGGER.warn("The observer's tasks did not stop within {} s", STOP_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Prefers the observer's zone, and spreads a shard's observers over the voters. */
  private static List<String> orderSources(NodeSpec self, List<NodeSpec> voters) {
    List<NodeSpec> sources = new ArrayList<>(voters);
    Collections.rotate(sources, self.id().hashCode() % sources.size());
    sources.sort(Comparator.comparing(voter -> !Zones.isSameZone(voter.zone(), self.zone())));
    return sources.stream().map(NodeSpec::id).toList();
  }

  private PromotionReport createPromotionReport() {
    MemberState state = localState.getState();
    DataState dataState;
    if (tracker.hasDiverged()) {
      dataState = DataState.DIVERGED;
    } else if (state.needsDonor()) {
      dataState = DataState.INCOMPLETE;
    } else {
      dataState = state.hasUsableData() ? DataState.USABLE : DataState.UNKNOWN;
    }
    return new PromotionReport(
        self.id(),
        dataState,
        getLog().getGenesis() == null ? 0 : getLog().getLineage().getLastForkTerm(),
        getLog().getLastPosition(),
        getMembers().listLivePeers().map(PeerStatus::nodeId).toList());
  }

  private void startTasks() {
    for (String voterId : voterIds) {
      executor.scheduleWithFixedDelay(
          () -> exchangeReports(voterId), 0, REPORT_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
    executor.scheduleWithFixedDelay(this::fetchEntries, 0, 1, TimeUnit.NANOSECONDS);
    executor.scheduleWithFixedDelay(
        follower::maintainLog, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void fetchEntries() {
    try {
      voters.selectSource().ifPresent(fetcher::preferSource);
      follower.fetchEntries();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void exchangeReports(String voterId) {
    long roundTripMicros =
        getMembers().findPeer(voterId).map(PeerStatus::roundTripMicros).orElse(0L);
    long requestTimeNs = System.nanoTime();
    try {
      MemberReport report =
          MemberReport.create(self, this, log.getCommittedEntries(), watermarks, roundTripMicros);
      voters.recordReport(client.exchangeReports(voterId, report), requestTimeNs);
      failuresByVoter.remove(voterId);
    } catch (IOException | TidemarkException e) {
      String failure = String.valueOf(e.getMessage());
      if (!failure.equals(failuresByVoter.put(voterId, failure))) {
        LOGGER.warn("No report from voter {}: {}", voterId, failure);
      }
      voters.updateLeader();
    }
  }

  private TidemarkException createNotVoterError() {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE,
        "node " + self.id() + " is an observer; send the request to a voter");
  }
}
