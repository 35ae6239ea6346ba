package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.server.config.NodeSpec;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Consumers try to open more connections than the nodes have file descriptors. */
@Timeout(300)
class DescriptorLimitIT {
  private static final int FILE_LIMIT = 1024;

  @Test
  void shardFailsOverAndCommitsWhileConsumersHoldAllThatTheyCan() throws Exception {
    List<AutoCloseable> resources = new ArrayList<>();
    Map<String, Process> processesByNode = new HashMap<>();
    try (TestCluster cluster = TestCluster.builder().create();
        EventLoops eventLoops = new EventLoops(2)) {
      try {
        for (NodeSpec node : cluster.getConfig().getNodes()) {
          processesByNode.put(node.id(), startLimitedNode(cluster, node.id()));
        }
        cluster.waitUntilHealthy();
        for (int index = 0; index < FILE_LIMIT; index++) {
          TidemarkClient client =
              TidemarkClient.connect(
                  cluster.getClientConfig(), ClientOptions.DEFAULTS.withEventLoops(eventLoops));
          resources.add(client);
          client.subscribe(SubscriptionRequest.builder().build());
        }
        for (NodeSpec node : cluster.getConfig().getNodes()) {
          cluster.waitUntil(
              node.id() + " rejects consumers",
              () ->
                  Files.readString(cluster.getLogFile(node.id()))
                      .contains("reserve of file descriptors"));
          for (int index = 0; index < FILE_LIMIT / 2; index++) {
            resources.add(new Socket(node.host(), node.ports().http()));
          }
        }

        cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT KEY)");
        processesByNode.get(cluster.waitForPrimary(0).id()).destroyForcibly().waitFor();
        cluster.executeSql(0, "INSERT shop.orders VALUES (7)");

        assertThat(cluster.queryRows(cluster.waitForPrimary(0), "TABLE shop.orders"))
            .containsExactly("7");
        for (String nodeId : processesByNode.keySet()) {
          assertThat(cluster.getLogFile(nodeId)).content().doesNotContain("Too many open files");
        }
      } finally {
        processesByNode.values().forEach(process -> process.destroyForcibly().onExit().join());
        for (AutoCloseable resource : resources) {
          resource.close();
        }
      }
    }
  }

  private static Process startLimitedNode(TestCluster cluster, String nodeId) throws Exception {
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            "node",
            "--config",
            cluster.getLocalCluster().getDirectory().getConfigFile(),
            "--node-id",
            nodeId);
    builder.command().addAll(0, List.of("prlimit", "--nofile=" + FILE_LIMIT));
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    Files.createDirectories(cluster.getLogFile(nodeId).getParent());
    return ChildProcesses.start(
        builder.redirectErrorStream(true).redirectOutput(cluster.getLogFile(nodeId).toFile()));
  }
}
