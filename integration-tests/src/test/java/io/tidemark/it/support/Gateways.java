package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Sets up and probes the gateway processes of a {@link TestCluster}. Stateless. */
public final class Gateways {
  private Gateways() {}

  /** Writes the files for {@code gateway --certificates} into {@code directory}. */
  public static void issueCertificate(TestCluster cluster, Path directory)
      throws IOException, InterruptedException {
    cluster
        .runCommand("certificates", "issue-gateway", "--host=127.0.0.1", "--output", directory)
        .assertSuccess();
  }

  /** Returns a builder for a gateway that listens on {@code address}. */
  public static ProcessBuilder createProcessBuilder(
      TestCluster cluster, String address, Path logFile, String... otherArguments) {
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
            "gateway", "--client-config=" + cluster.getClientConfigFile(), "--listen=" + address);
    builder.command().addAll(List.of(otherArguments));
    return builder.redirectErrorStream(true).redirectOutput(logFile.toFile());
  }

  /**
   * Waits until a gateway of {@code config} answers, and returns whether it accepts the API key.
   */
  public static boolean isAuthenticated(ClientConfig config) {
    try (TidemarkClient probe = TidemarkClient.connect(config);
        Subscription subscription = probe.subscribe(SubscriptionRequest.builder().build())) {
      subscription.whenStarted().join();
      return true;
    } catch (CompletionException e) {
      assertThat(e.getCause()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
      return false;
    }
  }
}
