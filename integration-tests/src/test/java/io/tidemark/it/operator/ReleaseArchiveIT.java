package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the release archive outside the checkout. */
class ReleaseArchiveIT {
  @TempDir private static Path directory;
  private static Path homeDirectory;

  @BeforeAll
  static void extractArchive() throws Exception {
    String name = "tidemark-" + System.getProperty("tidemark.version");
    Path archive = Launcher.PROJECT_DIRECTORY.resolve("target").resolve(name + ".tar.gz");
    Launcher.runProcess(
            new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
        .assertSuccess();
    homeDirectory = directory.resolve(name);
    Files.createSymbolicLink(directory.resolve("tidemark"), homeDirectory.resolve("bin/tidemark"));
  }

  @Test
  void runsNodesFromTheirBundles() throws Exception {
    int firstPort = TestPorts.reserveRange(30);
    Files.writeString(directory.resolve("hosts.txt"), "127.0.0.1 127.0.0.1 127.0.0.1\n");
    runCommand(
            "cluster",
            "init",
            "--hosts=hosts.txt",
            "--output-dir=cluster",
            "--node-data-dir",
            directory.resolve("data"),
            "--mysql-port",
            firstPort,
            "--http-port",
            firstPort + 1)
        .assertSuccess();
    ClusterConfig config = ClusterConfig.load(directory.resolve("cluster/cluster.yaml"));
    List<Process> nodes = new ArrayList<>();
    try {
      for (NodeSpec node : config.getNodes()) {
        ProcessBuilder builder =
            createProcessBuilder(
                "node",
                "--config=cluster/bundles/" + node.id() + "/cluster.yaml",
                "--node-id",
                node.id());
        nodes.add(
            ChildProcesses.start(
                builder.redirectError(new File("target/release-" + node.id() + ".log"))));
      }
      AdminClient client = new AdminClient(config.createClientConfig());
      assertThat(
              Polling.waitUntil(
                  TestCluster.TIMEOUT, () -> StatusReport.isHealthy(client.fetchStatuses())))
          .isTrue();

      runCommand("sql", "--client-config=cluster/client.json", "CREATE DATABASE shop")
          .assertSuccess();
      JsonNode event =
          runCommand("tail", "--client-config=cluster/client.json", "--from=earliest", "--limit=1")
              .parseJson();
      assertThat(event.path("ddl").asText()).isEqualTo("CREATE DATABASE shop");
    } finally {
      nodes.forEach(Process::destroy);
      for (Process node : nodes) {
        assertThat(node.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
      DurableFiles.deleteRecursively(config.markerDirectory());
    }
  }

  @Test
  @Tag("long")
  void runsDemo() throws Exception {
    assertThat(runCommand("demo").assertSuccess().stdout()).contains("Tidemark");
  }

  private static CommandResult runCommand(Object... arguments) throws Exception {
    return Launcher.runProcess(createProcessBuilder(arguments));
  }

  private static ProcessBuilder createProcessBuilder(Object... arguments) {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments).directory(directory.toFile());
    builder.command().set(0, directory.resolve("tidemark").toString());
    return builder;
  }
}
