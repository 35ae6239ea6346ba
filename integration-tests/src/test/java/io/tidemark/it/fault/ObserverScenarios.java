package io.tidemark.it.fault;

import io.tidemark.cli.cluster.ObserverLayout;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.security.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Faults of a shard's observer. */
final class ObserverScenarios {
  private ObserverScenarios() {}

  static List<Scenario> listAll() {
    return List.of(
        createScenario(
            "kill-observer",
            (roles, observer) ->
                observer.applySignal(FaultNode.SignalTarget.BOTH, "KILL", roles.drawDurationMs())),
        createScenario(
            "kill-mysql-observer",
            (roles, observer) -> observer.applySignal(FaultNode.SignalTarget.MYSQL, "KILL", 0)),
        createScenario(
            "pause-observer",
            (roles, observer) ->
                observer.applySignal(FaultNode.SignalTarget.BOTH, "STOP", roles.drawDurationMs())),
        createScenario(
            "partition-observer",
            (roles, observer) -> {
              observer.isolateFromPeers();
              roles.holdFault();
            }),
        createScenario(
            "partition-observer-from-replicas",
            (roles, observer) -> {
              roles
                  .getNetwork()
                  .partitionNode(
                      observer.getId(),
                      roles.listReplicas().stream().map(FaultNode::getId).toList());
              roles.holdFault();
            }),
        createScenario(
            "partition-observer-with-primary",
            (roles, observer) -> {
              roles
                  .getNetwork()
                  .partitionNode(
                      observer.getId(),
                      roles.listReplicas().stream().map(FaultNode::getId).toList());
              roles.primary().isolateFromPeers();
              awaitFailover(roles);
            }),
        createScenario(
            "failover-without-observer",
            (roles, observer) -> {
              observer.sendSignal(FaultNode.SignalTarget.BOTH, "STOP");
              roles.primary().killProcesses();
              awaitFailover(roles);
            }),
        createScenario(
            "erase-observer",
            (roles, observer) -> {
              observer.killProcesses();
              observer.eraseDisk();
            }),
        createScenario(
            "old-disk-observer",
            (roles, observer) -> {
              observer.killProcesses();
              observer.saveBackup();
              observer.startProcesses();
              observer.cluster().waitUntilHealthy();
              observer.killProcesses();
              observer.restoreBackup();
            }));
  }

  /** Gives each shard an observer, on the last five ports of its range. */
  static ClusterConfig addObservers(ClusterConfig config) {
    ClusterConfig result = config;
    for (ShardSpec shard : config.shards()) {
      NodeSpec observer =
          new ObserverLayout(shard, config.getNodes()).createLocalNode("remote", null);
      try {
        CertificateAuthority.load(config.credentialsDirectory())
            .issueCertificate(observer.id(), observer.host());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      result = result.withShard(shard.withObservers(List.of(observer)));
    }
    return result;
  }

  private interface ObserverFault {
    void injectFault(Scenario.Roles roles, FaultNode observer) throws Exception;
  }

  private static Scenario createScenario(String name, ObserverFault fault) {
    return new Scenario(
        name,
        roles -> {
          FaultNode primary = roles.primary();
          String observerId = primary.config().getShardSpec().observers().get(0).id();
          var observer =
              new FaultNode(
                  primary.cluster(),
                  primary.network(),
                  NodeConfig.load(primary.config().file(), observerId),
                  null);
          fault.injectFault(roles, observer);
          observer.sendSignal(FaultNode.SignalTarget.BOTH, "CONT");
          observer.startProcesses();
        });
  }

  private static void awaitFailover(Scenario.Roles roles) throws Exception {
    roles
        .primary()
        .cluster()
        .waitUntil(
            "a replica is the primary",
            () ->
                roles.listReplicas().stream()
                    .anyMatch(node -> node.getStatus().role() == NodeRole.PRIMARY));
  }
}
