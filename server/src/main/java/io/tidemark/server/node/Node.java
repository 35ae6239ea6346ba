package io.tidemark.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.admin.AdminServices;
import io.tidemark.server.admin.ShardMonitor;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.archive.service.ArchiveContext;
import io.tidemark.server.archive.service.ArchiveService;
import io.tidemark.server.binary.BinaryServer;
import io.tidemark.server.binary.ListenerContext;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.binlog.BinlogContext;
import io.tidemark.server.binlog.BinlogServer;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.CurrentTokens;
import io.tidemark.server.consensus.raft.RaftConsensus;
import io.tidemark.server.delivery.EventPipeline;
import io.tidemark.server.fetch.LogFetchRoutes;
import io.tidemark.server.flow.FlowController;
import io.tidemark.server.group.GroupService;
import io.tidemark.server.group.GroupStore;
import io.tidemark.server.http.GroupEndpoints;
import io.tidemark.server.http.HttpBackend;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpServer;
import io.tidemark.server.http.LocalShards;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.machine.MachineProbe;
import io.tidemark.server.observer.ObserverConsensus;
import io.tidemark.server.observer.ObserverRegistry;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.placement.ConfiguredPlacement;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.read.LocalReadService;
import io.tidemark.server.repair.QuarantineEndStore;
import io.tidemark.server.repair.RepairContext;
import io.tidemark.server.repair.RepairService;
import io.tidemark.server.repair.UnreproducedReporter;
import io.tidemark.server.role.DiskProbe;
import io.tidemark.server.role.DiskWatchdog;
import io.tidemark.server.role.RoleContext;
import io.tidemark.server.role.RoleThread;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.snapshot.SnapshotService;
import io.tidemark.server.supervisor.BinlogRotator;
import io.tidemark.server.supervisor.BinlogSyncer;
import io.tidemark.server.supervisor.ClonePreemption;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import io.tidemark.server.supervisor.RedoLogSyncer;
import io.tidemark.server.supervisor.SupervisedMysql;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the components of one node, and stops them in reverse order. Thread-safe. */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration BINLOG_PURGE_INTERVAL = Duration.ofSeconds(2);

  /** What differs between a voter and an observer. {@code routes} starts its endpoints. */
  private record Membership(Consensus consensus, Consumer<HttpRouter> routes) {}

  private final NodeConfig config;
  private final NodeSettings settings;
  private final NodeTls tls;
  private final AdminServices admin;
  private final ShardMonitor monitor;
  private final ObserverRegistry observers;
  private final Watermarks watermarks = new Watermarks();
  private final GroupStore groupStore = new GroupStore();
  private final QuarantineEndStore quarantineEnds = new QuarantineEndStore();
  private final ServingState servingState = new ServingState();
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryBudget memory = new MemoryBudget(registry);
  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  private Node(NodeConfig config) throws IOException {
    this.config = config;
    settings = ConfigService.bindSettings(config);
    tls = NodeTls.load(CertificateFiles.of(config));
    admin = addComponent(new AdminServices(config, tls, registry));
    monitor = addComponent(new ShardMonitor(config.self(), admin::getClientConfig, registry));
    observers = new ObserverRegistry(admin::getNodeConfig, admin::getClientConfig);
  }

  /** Returns once the listeners are bound. The node then finds its role in the background. */
  public static Node start(NodeConfig config) throws IOException {
    Node node = new Node(ConfigService.fetchOverrides(config));
    try {
      node.startComponents();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Returns the cluster if it has made this observer's machine a voter, and otherwise null. */
  @Nullable ClusterConfig findVoterAssignment() {
    NodeConfig current = admin.getNodeConfig();
    ShardSpec shard = current.getShardSpec();
    boolean isAssigned =
        !config.isVoter()
            && shard.nodes().stream()
                .anyMatch(
                    voter ->
                        config.self().id().equals(voter.machine())
                            && voter.getBinaryAddress().equals(config.self().getBinaryAddress()));
    return isAssigned ? current.cluster().withShard(shard.withVoters(shard.nodes())) : null;
  }

  private void startComponents() throws IOException {
    lockDataDirectory();
    tls.writeCopies(CertificateFiles.forMysql(config));

    Map<String, ReplicatedState> states = new HashMap<>(admin.getReplicatedStates());
    states.put(GroupStore.STATE_NAME, groupStore);
    states.put(QuarantineEnd.STATE_NAME, quarantineEnds);
    Membership membership = config.isVoter() ? startVoter(states) : startObserver(states);
    Consensus consensus = membership.consensus();
    SupervisedMysql mysql =
        new SupervisedMysql(
            admin::getNodeConfig,
            settings.role(),
            settings.storage(),
            consensus,
            watermarks,
            registry);
    components.push(mysql::shutDown);
    servingState.setMysqlCheck(() -> mysql.getPid() != null);
    RoleContext roleContext =
        new RoleContext(
            config.self().id(),
            config.getShardSpec().seedNodeId(),
            settings.role(),
            consensus,
            mysql,
            mysql.getReplication(),
            mysql.getFence(),
            watermarks,
            System::nanoTime,
            HistoryIds::createInitial,
            new ConfiguredPlacement(admin::getNodeConfig));
    RoleThread roles = new RoleThread(roleContext, servingState);
    mysql.setChangeListener(roles::wakeUp);
    RepairContext repairContext =
        new RepairContext(
            config,
            settings.repair(),
            consensus,
            observers,
            mysql.getEndpoint(),
            watermarks,
            servingState);
    RepairService repairs = startRepairs(repairContext);
    FlowController flow =
        new FlowController(
            consensus,
            watermarks,
            mysql.getThrottle(),
            settings.consensus().electionTimeout(),
            registry);
    startTimer("flow-control", FlowController.STEP_INTERVAL, flow::runStep);
    DiskProbe diskProbe = addComponent(new DiskProbe(config.self().dataDirectory(), consensus));
    var diskWatchdog =
        new DiskWatchdog(roleContext, diskProbe, settings.consensus().electionTimeout());
    startTimer("disk-watchdog", DiskWatchdog.CHECK_INTERVAL, diskWatchdog::checkDisk);
    addComponent(new MachineProbe(consensus, mysql, settings.role().mysqlTimeout(), registry))
        .start();
    startClonePreemption(consensus, observers, mysql.getEndpoint());
    startTimer("binlog-purge", BINLOG_PURGE_INTERVAL, mysql::purgeBinlog);
    startMysqlSyncers(mysql.getEndpoint(), watermarks);
    LocalNodeControl control =
        new LocalNodeControl(
            admin, consensus, mysql, roles, repairs, flow, watermarks, servingState);
    addComponent(NodeMetrics.register(registry, control, config.self().dataDirectory()));
    BinaryServer listener = startListeners(membership, mysql.getEndpoint(), control, repairs);
    startBinlogServer(consensus);
    addComponent(roles).start();
    components.push(listener::drainClients);
    monitor.start(consensus, watermarks);
  }

  private Membership startVoter(Map<String, ReplicatedState> states) throws IOException {
    var consensusConfig = ConsensusConfig.of(config, settings.consensus(), admin::getRaftAddress);
    if (settings.archive().isEnabled()) {
      watermarks.setArchivedIndex(0);
    }
    RaftConsensus consensus =
        addComponent(RaftConsensus.start(consensusConfig, tls, watermarks, states, registry));
    if (settings.archive().isEnabled()) {
      startArchive(consensus);
    }
    return new Membership(
        consensus,
        router -> {
          observers.addTo(router, consensus, watermarks);
          addComponent(
                  new LogFetchRoutes(
                      config.self().shard(),
                      consensus,
                      consensus.getCommittedEntries(),
                      watermarks,
                      settings.storage().cloneBytesPerSecond(),
                      registry))
              .addTo(router);
        });
  }

  private Membership startObserver(Map<String, ReplicatedState> states) throws IOException {
    ObserverConsensus consensus =
        addComponent(
            ObserverConsensus.start(
                admin::getNodeConfig,
                admin::getClientConfig,
                settings.consensus(),
                watermarks,
                states,
                registry));
    return new Membership(consensus, consensus::addTo);
  }

  private BinaryServer startListeners(
      Membership membership, MysqlEndpoint mysql, LocalNodeControl control, RepairService repairs)
      throws IOException {
    NodeSpec self = config.self();
    Consensus consensus = membership.consensus();
    CommittedLog log = consensus.getLog();
    ApiKeys apiKeys = admin.getApiKeys();
    EventPipeline events = createEventPipeline(log, mysql);
    var copy =
        new LocalReadService.LocalCopy(self.id(), self.shard(), log, watermarks, servingState);
    LocalReadService reads =
        addComponent(new LocalReadService(copy, mysql, events, settings.read(), memory, registry));
    reads.getReader().setCacheOwner(events.getDecoderExecutor());
    GroupService groups =
        addComponent(
            new GroupService(
                self.shard(),
                () -> admin.getClientConfig().shards().size(),
                groupStore,
                consensus,
                watermarks,
                reads,
                apiKeys::hasKeyName,
                registry));

    var pacing =
        new PacingController(settings.binary().toPacingSettings(), System::nanoTime, registry);
    AdmissionController admission =
        addComponent(
            AdmissionController.start(
                new NodeQuorumState(consensus, watermarks, reads.getReader()), registry));
    ListenerContext listenerContext =
        new ListenerContext(
            self.id(),
            servingState,
            List.of(
                ServedShard.ofNode(
                    reads,
                    events,
                    groups::handleRequest,
                    control.flow()::checkJobThrottle,
                    new CurrentTokens(consensus, self.shard()),
                    self.getMysqlAddress().toString())),
            /* gainsShards= */ false,
            memory,
            pacing,
            admission,
            apiKeys::authenticate,
            self.usesClientTls() ? tls::newListenerHandler : null,
            admin::getClientTopology);
    InetSocketAddress address = new InetSocketAddress(self.bindHost(), self.ports().binary());
    BinaryServer listener =
        addComponent(BinaryServer.start(address, listenerContext, settings.binary(), registry));

    HttpBackend backend =
        new HttpBackend(
            apiKeys,
            servingState,
            new LocalShards.OfNode(self, events, reads),
            admin::getClientConfig,
            memory,
            pacing,
            admission,
            registry);
    HttpServer httpServer = addComponent(new HttpServer(backend, settings.http()));
    httpServer.addOperatorRoutes(control);
    GroupEndpoints.addRoutes(httpServer);
    admin.start(consensus, observers, control, mysql, httpServer.getRouter());
    addComponent(new ConfigService(admin, config, settings)).start(httpServer.getRouter());
    repairs.start(control, httpServer.getRouter());
    monitor.addTo(httpServer.getRouter());
    membership.routes().accept(httpServer.getRouter());
    httpServer.start(
        new HostPort(self.bindHost(), self.ports().http()), self.usesClientTls() ? tls : null);
    return listener;
  }

  private RepairService startRepairs(RepairContext context) {
    var reporter = new UnreproducedReporter(context, quarantineEnds);
    startTimer("unreproduced-reporter", UnreproducedReporter.CHECK_INTERVAL, reporter::reportIfDue);
    return addComponent(new RepairService(context, registry));
  }

  private void startBinlogServer(Consensus consensus) throws IOException {
    var context = new BinlogContext(consensus, watermarks, servingState);
    addComponent(
            new BinlogServer(
                config.self(), context, settings.binlog(), tls, admin::isReplicationAccount))
        .start(registry);
  }

  private EventPipeline createEventPipeline(CommittedLog log, MysqlEndpoint mysql) {
    SnapshotService snapshots =
        addComponent(
            new SnapshotService(mysql, log, watermarks, settings.snapshot(), memory, registry));
    return new EventPipeline(
        config.self().shard(),
        log,
        watermarks,
        servingState,
        snapshots,
        settings.stream(),
        memory,
        registry);
  }

  private void startMysqlSyncers(MysqlEndpoint endpoint, Watermarks watermarks) {
    Path directory = config.self().dataDirectory();
    var rotator =
        new BinlogRotator(endpoint, directory, watermarks, settings.consensus().toLogSettings());
    var syncer = new RedoLogSyncer(endpoint, watermarks, rotator);
    startTimer("mysql-sync", BinlogRotator.CHECK_INTERVAL, syncer::syncIfDue);
    var binlogSyncer = new BinlogSyncer(directory, watermarks);
    startTimer("binlog-sync", BinlogSyncer.INTERVAL, binlogSyncer::syncIfChanged);
  }

  private void startClonePreemption(
      Consensus consensus, ObserverRegistry observers, MysqlEndpoint mysql) {
    if (config.isVoter()) {
      var preemption = new ClonePreemption(consensus, observers, mysql);
      startTimer("clone-preemption", ClonePreemption.CHECK_INTERVAL, preemption::checkVoters);
    }
  }

  private void startArchive(RaftConsensus consensus) throws IOException {
    var context =
        new ArchiveContext(
            admin::getNodeConfig,
            settings.archive(),
            settings.storage().cloneBytesPerSecond(),
            consensus,
            consensus.getCommittedEntries(),
            watermarks,
            servingState,
            quarantineEnds);
    addComponent(new ArchiveService(context, registry));
  }

  private void lockDataDirectory() throws IOException {
    Path directory =
        Files.createDirectories(
            config.self().dataDirectory(),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    new MysqlDataDirectory(directory).checkNoPendingImport();
    FileChannel lockFile = addComponent(FileChannel.open(directory.resolve("lock"), CREATE, WRITE));
    if (lockFile.tryLock() == null) {
      throw new IOException("data directory " + directory + " is in use by another node process");
    }
  }

  private void startTimer(String threadName, Duration interval, Runnable task) {
    GuardedScheduler timer = new GuardedScheduler(threadName, 1);
    // An interrupt would close the log's file channels.
    components.push(timer::shutdown);
    timer.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  private <T extends AutoCloseable> T addComponent(T component) {
    components.push(component);
    return component;
  }

  /** Hands over the primary role, if this node has it, and stops the node and its MySQL server. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      AutoCloseable component = components.pop();
      try {
        component.close();
      } catch (Exception e) {
        LOGGER.warn("Stopping {} failed", component.getClass().getSimpleName(), e);
      }
    }
  }
}
