package io.tidemark.cli.consumer;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code throttle} command. Not thread-safe. */
@Command(name = "throttle", description = "Succeed if a batch job may write to a shard now.")
public final class ThrottleCommand extends BaseCommand {
  private static final long POLL_INTERVAL_MS = 100;

  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      defaultValue = "0s",
      description = "Wait up to this long until it may. Default: ${DEFAULT-VALUE}.")
  private Duration waitTime;

  @Override
  protected void run() throws IOException, InterruptedException {
    try (TidemarkClient client = TidemarkClient.connect(clientConfig.load())) {
      // Connecting from a new JVM can take longer than a check waits for the primary.
      client
          .fetchKeyTables(shard, Duration.ofSeconds(10))
          .exceptionally(failure -> List.of())
          .join();
      long startNs = System.nanoTime();
      Optional<String> reason = client.checkThrottle(shard);
      while (reason.isPresent()
          && Duration.ofNanos(System.nanoTime() - startNs).compareTo(waitTime) < 0) {
        Thread.sleep(POLL_INTERVAL_MS);
        reason = client.checkThrottle(shard);
      }
      if (reason.isPresent()) {
        throw new CommandException("shard " + shard + " is throttled: " + reason.get());
      }
    }
  }
}
