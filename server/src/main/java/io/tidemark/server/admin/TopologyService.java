package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTopology;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.topology.CommandLog;
import io.tidemark.server.topology.GossipMessage;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyAgent;
import io.tidemark.server.topology.TopologyCache;
import io.tidemark.server.topology.TopologyDocument;
import io.tidemark.server.topology.TopologyStore;
import io.tidemark.server.topology.VoterStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a node's {@link TopologyAgent} on its log, disk and HTTP listener. Thread-safe. */
final class TopologyService implements AutoCloseable {
  private static final String FILE_NAME = "topology";
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private final int shard;
  private final TopologyCache cache;
  private final TopologyStore topologyStore = new TopologyStore();
  private final VoterStore voterStore;
  private final GuardedScheduler executor = new GuardedScheduler("topology", 1);
  private volatile Message.TopologyResult clientTopology = Message.TopologyResult.EMPTY;

  /** Reads the stored topology. Starts no thread. */
  TopologyService(NodeConfig config, NodeTls tls, MeterRegistry registry) throws IOException {
    shard = config.self().shard();
    cache =
        new TopologyCache(
            Topology.deriveClusterId(config.credentials()),
            config.self().id(),
            config.self().machine() == null
                ? CertificateFiles.of(config).readGeneration()
                : config.self().generation(),
            config.cluster(),
            new FileStorage(config.self().dataDirectory().resolve(FILE_NAME)));
    // On the applying thread, so that a moved machine that wins an election commits no write.
    voterStore =
        new VoterStore(
            (clusterId, voter) -> {
              if (cache.isMovedAway(clusterId, voter)) {
                tls.rejectAllPeers();
              }
            });
    updateClientTopology(cache.getView());
    ProcessMetrics.registerTopologyVersion(registry, this::getClientTopology);
  }

  TopologyCache.View getView() {
    return cache.getView();
  }

  Message.TopologyResult getClientTopology() {
    return clientTopology;
  }

  Map<String, ReplicatedState> getReplicatedStates() {
    return Map.of(TopologyStore.STATE_NAME, topologyStore, VoterStore.STATE_NAME, voterStore);
  }

  /** Adds the HTTP routes, and passes each change to {@code reloader} from now on. */
  TopologyAgent start(Consensus consensus, ConfigReloader reloader, HttpRouter router) {
    var agent =
        new TopologyAgent(
            cache,
            new TopologyAgent.Context(
                new ConsensusLog(consensus),
                topologyStore,
                voterStore,
                new HttpNetwork(reloader)::sendMessage,
                executor,
                System::nanoTime,
                new Random(),
                view -> {
                  // First, so that this node knows every shard of which it tells clients.
                  reloader.applyView(view);
                  updateClientTopology(view);
                }));
    new TopologyRoutes(cache, agent).addTo(router);
    executor.scheduleWithFixedDelay(
        agent::runStep, 0, TopologyAgent.STEP_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    return agent;
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void updateClientTopology(TopologyCache.View view) {
    TopologyDocument document = view.document();
    if (document != null) {
      clientTopology =
          new ClientTopology(
                  document.version(),
                  cache.getTopology().listClientShards(),
                  document.topology().gateways())
              .toMessage(shard);
    }
  }

  /** Confined to the topology's thread. */
  private static final class HttpNetwork {
    private final Supplier<ClientConfig> configs;
    private AdminClient client;

    HttpNetwork(ConfigReloader reloader) {
      configs = reloader::getClientConfig;
      client = new AdminClient(configs.get());
    }

    CompletableFuture<GossipMessage> sendMessage(String httpUrl, GossipMessage request) {
      client = client.withConfig(configs.get());
      return new TopologyClient(client).sendGossip(httpUrl, request);
    }
  }

  private record ConsensusLog(Consensus consensus) implements CommandLog {
    @Override
    public boolean acceptsCommands() {
      return consensus.isEnabled(NodeCapability.LOG_FORMAT_3)
          && consensus.getState().leaderId() != null
          && consensus.getLog().getGenesis() != null;
    }

    @Override
    public @Nullable String getGenesisId() {
      CommittedLog log = consensus.getLog();
      return log.getGenesis() == null ? null : Long.toString(log.getLineage().genesisId());
    }

    @Override
    public long getLeaderTerm() {
      ConsensusState state = consensus.getState();
      return state.isLeader() && acceptsCommands() ? state.term() : NO_TERM;
    }

    @Override
    public CompletableFuture<byte[]> submitCommand(String stateName, byte[] command) {
      return consensus
          .submitCommand(stateName, command)
          .orTimeout(COMMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public CompletableFuture<byte[]> submitCommandInTerm(
        String stateName, byte[] command, long term) {
      return consensus
          .submitCommandInTerm(stateName, command, term)
          .orTimeout(COMMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private record FileStorage(Path file) implements TopologyCache.Storage {
    @Override
    public byte @Nullable [] readValue() throws IOException {
      ByteBuffer content = LogFiles.readEnvelope(file);
      if (content == null) {
        return null;
      }
      byte[] value = new byte[content.remaining()];
      content.get(value);
      return value;
    }

    @Override
    public void writeValue(byte[] value) throws IOException {
      LogFiles.writeEnvelope(file, value);
    }
  }
}
