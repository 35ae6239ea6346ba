package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.PasswordRotation;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ObserverLinks;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.topology.MoveGuard;
import io.tidemark.server.topology.TopologyAgent;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's service keys and accounts, password rotation, console, topology and reloading of its
 * configuration. Thread-safe.
 */
public final class AdminServices implements AutoCloseable {
  private final ApiKeys apiKeys;
  private final ServiceKeyStore keyStore;
  private final PasswordRoutes passwordRoutes;
  private final TopologyService topology;
  private final ConfigReloader reloader;
  private final OverviewCollector collector;
  private final MeterRegistry registry;
  private final int shard;
  private final MysqlAccounts accounts;
  private volatile @Nullable ServiceKeySynchronizer keySynchronizer;
  private volatile @Nullable AccountReconciler accountReconciler;
  private volatile @Nullable OldPasswordCopier oldPasswordCopier;
  private volatile @Nullable LockWaitRoute lockWaitRoute;

  /** Creates the parts that the consensus layer needs. Starts no thread. */
  public AdminServices(NodeConfig config, NodeTls tls, MeterRegistry registry) throws IOException {
    this.apiKeys = new ApiKeys(config.credentials());
    this.keyStore = new ServiceKeyStore(apiKeys);
    this.passwordRoutes = new PasswordRoutes(config.credentials());
    this.topology = new TopologyService(config, tls, registry);
    this.reloader = new ConfigReloader(config, topology.getView(), tls, registry);
    this.collector = new OverviewCollector(reloader::getClientConfig);
    this.registry = registry;
    this.shard = config.self().shard();
    this.accounts = config.credentials().toMysqlAccounts();
    apiKeys.setCurrentCondition(() -> false);
  }

  /** Returns whether {@code name} is a service account that may use the binlog address. */
  public boolean isReplicationAccount(String name) {
    return keyStore.getKeyList().listEffectiveAccounts().stream()
        .anyMatch(
            account -> account.name().equals(name) && account.role() == AccountRole.REPLICATION);
  }

  public ApiKeys getApiKeys() {
    return apiKeys;
  }

  /** Returns the states that these services keep in the shard's log, by name. */
  public Map<String, ReplicatedState> getReplicatedStates() {
    Map<String, ReplicatedState> states = new HashMap<>(topology.getReplicatedStates());
    states.put(ServiceKeyStore.STATE_NAME, keyStore);
    return states;
  }

  /** Returns the start of this node's status detail, which is empty unless it was replaced. */
  public String describeReplacement() {
    TopologyNode successor = topology.getView().successor();
    return successor == null
        ? ""
        : "replaced by generation %d on %s; ".formatted(successor.generation(), successor.host());
  }

  /** Returns the topology for clients, as the same instance until it changes. */
  public Message.TopologyResult getClientTopology() {
    return topology.getClientTopology();
  }

  /** Returns the address at which this node now dials the Raft listener of {@code peerId}. */
  public HostPort getRaftAddress(String peerId) {
    return reloader.getRaftAddress(peerId);
  }

  /** Returns the last valid configuration. */
  public NodeConfig getNodeConfig() {
    return reloader.getNodeConfig();
  }

  /** Returns the nodes' addresses and authorities, as the same instance until they change. */
  public ClientConfig getClientConfig() {
    return reloader.getClientConfig();
  }

  /** Adds the HTTP routes and starts to watch the configuration files. */
  public void start(
      Consensus consensus,
      ObserverLinks observers,
      NodeControl control,
      MysqlEndpoint mysql,
      HttpRouter router)
      throws IOException {
    var synchronizer =
        new ServiceKeySynchronizer(shard, this::getClientConfig, keyStore, consensus);
    keySynchronizer = synchronizer;
    apiKeys.setCompleteCondition(synchronizer::isComplete);
    apiKeys.setCurrentCondition(
        () -> consensus.isCurrentWithin(ApiKeys.MAX_STALENESS) && synchronizer.isCurrent());
    var keyRoutes = new ServiceKeyRoutes(keyStore, consensus);
    keyRoutes.addTo(router);
    // A restored shard first merges all reachable shards, because one may have missed a drop.
    var reconciler =
        new AccountReconciler(
            keyStore,
            mysql,
            () -> control.getStatus().role() == NodeRole.PRIMARY && synchronizer.isCurrent());
    accountReconciler = reconciler;
    new AccountRoutes(keyRoutes, passwordRoutes, reconciler).addTo(router);
    TimeZoneRoute.addTo(router, passwordRoutes, mysql);
    lockWaitRoute = new LockWaitRoute(mysql, router);
    var rotation = new PasswordRotation(mysql);
    passwordRoutes.addTo(router, rotation);
    oldPasswordCopier =
        new OldPasswordCopier(
            shard,
            this::getClientConfig,
            accounts,
            rotation,
            () -> control.getStatus().role() == NodeRole.PRIMARY);
    new ConsoleRoutes(control, registry, collector).addTo(router);
    TopologyAgent agent = topology.start(consensus, reloader, router);
    TopologyRoutes.addMoveRoute(
        router,
        agent,
        new MoveGuard(
            getNodeConfig().self().id(),
            consensus.getLocalState()::getState,
            consensus::getMembers,
            observers::findLiveObserver,
            System::nanoTime));
    reloader.start(mysql, agent::setFile);
  }

  @Override
  public void close() {
    if (keySynchronizer != null) {
      keySynchronizer.close();
    }
    if (accountReconciler != null) {
      accountReconciler.close();
    }
    if (oldPasswordCopier != null) {
      oldPasswordCopier.close();
    }
    if (lockWaitRoute != null) {
      lockWaitRoute.close();
    }
    reloader.close();
    topology.close();
    passwordRoutes.close();
    collector.close();
  }
}
