package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.server.node.MachineRunner;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node} command. Not thread-safe. */
@Command(
    name = "node",
    description = "Run one node and its MySQL server in the foreground, until SIGTERM.")
public final class NodeCommand extends BaseCommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "cluster.yaml.")
  private Path configFile;

  @Option(names = "--node-id", required = true, paramLabel = "NODE", description = "The node's id.")
  private String nodeId;

  @Override
  protected void run() throws Exception {
    var runner = new MachineRunner(configFile, nodeId);
    Runtime.getRuntime().addShutdownHook(new Thread(runner::close, "node-shutdown"));
    runner.runMachine();
  }
}
