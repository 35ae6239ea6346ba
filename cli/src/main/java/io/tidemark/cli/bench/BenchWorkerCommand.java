package io.tidemark.cli.bench;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.protocol.HostPort;
import io.tidemark.testkit.fleet.WorkerAgent;
import io.tidemark.testkit.load.WorkerRole;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Generates part of a distributed benchmark's load. Not thread-safe. */
@Command(
    name = "bench-worker",
    description = "Generate load for one run of 'bench --listen' on another machine.")
public final class BenchWorkerCommand extends BaseCommand {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address of 'bench --listen'.")
  private String coordinatorAddress;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      defaultValue = "both",
      description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private WorkerRole role;

  @Mixin private ClientConfigOption clientConfig;
  @Mixin private ConsumerThreadsOption consumerThreads;

  @Override
  protected void run() throws IOException, InterruptedException {
    HostPort coordinator = parseArgument(() -> HostPort.parse(coordinatorAddress));
    int threadCount = parseArgument(consumerThreads::getThreadCount);
    new WorkerAgent(coordinator.resolve(), clientConfig.loadSeeds()).serveRun(role, threadCount);
  }
}
