package io.tidemark.it.fault;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.injection.ProcessPauser;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A gateway process that can be signalled, and restarted on the same port. Not thread-safe. */
final class FaultGateway implements AutoCloseable {
  private final String id;
  private final Path upstreamConfigFile;
  private final List<String> javaOptions;
  private final List<String> poolOptions;
  private final String address = "127.0.0.1:" + TestPorts.reservePort();
  private Process process;

  /** Starts the process, without waiting for it to serve. */
  FaultGateway(String id, Path upstreamConfigFile, List<String> javaOptions, String... poolOptions)
      throws IOException, InterruptedException {
    this.id = id;
    this.upstreamConfigFile = upstreamConfigFile;
    this.javaOptions = javaOptions;
    this.poolOptions = List.of(poolOptions);
    process = startProcess();
  }

  /** Returns the gateway's name in the proxy network. */
  String getId() {
    return id;
  }

  String getAddress() {
    return address;
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    ProcessIdentity.sendSignal(ProcessIdentity.find(process.pid()).stream().toList(), signalName);
  }

  void awaitExit() throws InterruptedException {
    process.waitFor();
  }

  /** Stops the process for {@code stopMs} of every {@code periodMs}, until the result is closed. */
  ProcessPauser startStalling(int stopMs, int periodMs) {
    return new ProcessPauser(
        ProcessIdentity.find(process.pid()).stream().toList(),
        () -> stopMs,
        () -> periodMs - stopMs);
  }

  /** Resumes or restarts the process if necessary, and waits until it serves every shard. */
  void restoreService() throws Exception {
    if (process.isAlive()) {
      sendSignal("CONT");
    } else {
      process = startProcess();
    }
    boolean usesTls = poolOptions.stream().anyMatch(option -> option.startsWith("--certificates"));
    ClientConfig config =
        ClientConfig.load(upstreamConfigFile)
            .withGateways(List.of(new ClientConfig.Gateway(address, usesTls)));
    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription = client.subscribe(SubscriptionRequest.builder().build())) {
      subscription.whenStarted().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private Process startProcess() throws IOException, InterruptedException {
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            "gateway", "--client-config", upstreamConfigFile, "--listen", address);
    builder.command().addAll(poolOptions);
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", String.join(" ", javaOptions));
    return ChildProcesses.start(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
  }
}
