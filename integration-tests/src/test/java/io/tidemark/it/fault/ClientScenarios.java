package io.tidemark.it.fault;

import static io.tidemark.it.fault.FaultCluster.CLIENTS_ID;

import io.tidemark.it.fault.Scenario.AllowedDelay;
import io.tidemark.it.fault.Scenario.Roles;
import io.tidemark.testkit.load.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The catalog of faults between clients and nodes: partitions and gateway failures. They require
 * {@link FaultCluster#startClientNetwork}.
 */
final class ClientScenarios {
  /** Longer than each limit on a delay, so that a client that waits for the end exceeds it. */
  private static final long OUTAGE_MS = 8000;

  private interface GatewayFault {
    void inject(Roles roles, FaultGateway gateway) throws Exception;
  }

  private final List<Scenario> scenarios = new ArrayList<>();

  private ClientScenarios() {}

  static List<Scenario> listAll() {
    ClientScenarios catalog = new ClientScenarios();
    catalog.addReplicaPartitions();
    catalog.addPrimaryPartitions();
    catalog.addSingleGatewayFaults();
    catalog.addFaultsOfAllGateways();
    return catalog.scenarios;
  }

  /** Returns the faults of registered gateways, which require {@link FaultCluster#startPools}. */
  static List<Scenario> listPoolFaults() {
    ClientScenarios catalog = new ClientScenarios();
    for (String signal : Scenarios.SIGNALS) {
      String name = signal.toLowerCase(Locale.ROOT);
      GatewayFault fault = (roles, gateway) -> gateway.sendSignal(signal);
      catalog.addForEachGateway("pool-" + name, fault);
      catalog.addForAllGateways("pool-" + name, AllowedDelay.ALL_SHARDS, fault);
      // The replicas serve meanwhile, and the outage exceeds the gateways' leases.
      catalog.scenarios.add(
          new Scenario(
              "whole-pool-" + name,
              AllowedDelay.NONE,
              roles -> {
                Tasks.runInParallel(roles.gateways(), gateway -> fault.inject(roles, gateway));
                Thread.sleep(OUTAGE_MS);
                completeOutage(roles);
              }));
    }
    catalog.scenarios.add(
        new Scenario(
            "pool-rolling-restart",
            AllowedDelay.NONE,
            roles -> {
              for (FaultGateway gateway : roles.gateways()) {
                gateway.sendSignal("TERM");
                gateway.awaitExit();
                gateway.restoreService();
              }
            }));
    return catalog.scenarios;
  }

  private void addReplicaPartitions() {
    addPartition(
        "replica", AllowedDelay.NONE, roles -> partitionClients(roles, List.of(roles.replica())));
    addPartition(
        "replica-requests",
        AllowedDelay.NONE,
        roles -> roles.getNetwork().blockOneWay(CLIENTS_ID, roles.replica().getId()));
    addPartition(
        "replica-responses",
        AllowedDelay.NONE,
        roles -> roles.getNetwork().blockOneWay(roles.replica().getId(), CLIENTS_ID));
    addPartition(
        "both-replicas", AllowedDelay.NONE, roles -> partitionClients(roles, roles.listReplicas()));
  }

  private void addPrimaryPartitions() {
    addPartition(
        "primary",
        AllowedDelay.ONE_SHARD,
        roles -> partitionClients(roles, List.of(roles.primary())));
    addPartition(
        "primary-responses",
        AllowedDelay.ONE_SHARD,
        roles -> {
          roles.getNetwork().blockOneWay(roles.primary().getId(), CLIENTS_ID);
          roles.holdFault();
          // The blocked responses acknowledge commits, whose outcomes now become unknown.
          partitionClients(roles, List.of(roles.primary()));
          roles.getNetwork().discardBlockedBytes();
        });
    addPartition(
        "all", AllowedDelay.ONE_SHARD, roles -> partitionClients(roles, roles.listNodes()));
    addPartition(
        "with-deposed-primary",
        AllowedDelay.ONE_SHARD,
        roles -> {
          partitionClients(roles, roles.listReplicas());
          roles.primary().isolateFromPeers();
        });
    addPartition(
        "with-stale-replica",
        AllowedDelay.ONE_SHARD,
        roles -> {
          roles.replica().isolateFromPeers();
          roles.holdFault();
          partitionClients(roles, List.of(roles.primary(), roles.otherReplica()));
        });
    scenarios.add(
        new Scenario(
            "client-partition-flapping",
            roles -> {
              for (int count = 0; count < 12; count++) {
                FaultNode node = roles.listNodes().get(roles.random().nextInt(3));
                partitionClients(roles, List.of(node));
                Thread.sleep(roles.random().nextInt(50, 1000));
                roles.getNetwork().discardBlockedBytes();
                roles.getNetwork().healAll();
              }
            }));
  }

  private void addSingleGatewayFaults() {
    for (String signal : Scenarios.SIGNALS) {
      addForEachGateway(
          signal.toLowerCase(Locale.ROOT), (roles, gateway) -> gateway.sendSignal(signal));
    }
    addForEachGateway(
        "partition-from-clients",
        (roles, gateway) -> roles.getNetwork().partitionNode(CLIENTS_ID, List.of(gateway.getId())));
    addForEachGateway("partition-from-shard", ClientScenarios::partitionFromShard);
    scenarios.add(
        new Scenario(
            "gateway-slow",
            AllowedDelay.NONE,
            roles -> {
              for (FaultGateway gateway : roles.gateways()) {
                AutoCloseable stalls = gateway.startStalling(200, 400);
                try (stalls) {
                  Thread.sleep(OUTAGE_MS);
                }
              }
            }));
  }

  private void addFaultsOfAllGateways() {
    addForAllGateways(
        "partition-from-shard", AllowedDelay.ONE_SHARD, ClientScenarios::partitionFromShard);
    addForAllGateways(
        "kill", AllowedDelay.ALL_SHARDS, (roles, gateway) -> gateway.sendSignal("KILL"));
    addForAllGateways(
        "stop", AllowedDelay.ALL_SHARDS, (roles, gateway) -> gateway.sendSignal("STOP"));
  }

  private static void partitionClients(Roles roles, List<FaultNode> nodes) {
    roles.getNetwork().partitionNode(CLIENTS_ID, listIds(nodes));
  }

  private static void partitionFromShard(Roles roles, FaultGateway gateway) {
    roles.getNetwork().partitionNode(gateway.getId(), listIds(roles.listNodes()));
  }

  private static List<String> listIds(List<FaultNode> nodes) {
    return nodes.stream().map(FaultNode::getId).toList();
  }

  private static void completeOutage(Roles roles) throws Exception {
    Thread.sleep(OUTAGE_MS);
    if (roles.random().nextBoolean()) {
      roles.getNetwork().discardBlockedBytes();
    }
    roles.getNetwork().healAll();
    Tasks.runInParallel(roles.gateways(), FaultGateway::restoreService);
  }

  private void addPartition(String name, AllowedDelay allowedDelay, Tasks.Action<Roles> partition) {
    scenarios.add(
        new Scenario(
            "client-partition-" + name,
            allowedDelay,
            roles -> {
              partition.accept(roles);
              completeOutage(roles);
            }));
  }

  /** The gateways fail in turn, so that every consumer has to move at least once. */
  private void addForEachGateway(String name, GatewayFault fault) {
    scenarios.add(
        new Scenario(
            "gateway-" + name,
            AllowedDelay.NONE,
            roles -> {
              for (FaultGateway gateway : roles.gateways()) {
                fault.inject(roles, gateway);
                completeOutage(roles);
              }
            }));
  }

  /** The gateways fail together and miss a failover. */
  private void addForAllGateways(String name, AllowedDelay allowedDelay, GatewayFault fault) {
    scenarios.add(
        new Scenario(
            "all-gateways-" + name,
            allowedDelay,
            roles -> {
              Tasks.runInParallel(roles.gateways(), gateway -> fault.inject(roles, gateway));
              roles.primary().killProcesses();
              completeOutage(roles);
            }));
  }
}
