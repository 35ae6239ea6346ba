package io.tidemark.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.RetryableException;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs a check or repair on a shard's primary, and starts it again on the next primary if that
 * changes. Thread-safe.
 *
 * @param progressListener receives each new description of what the job does or waits for
 */
record ShardJobClient(
    AdminClient client, int shard, Consumer<String> progressListener, LongSupplier nanoClock) {
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  ShardJobClient(AdminClient client, int shard, Consumer<String> progressListener) {
    this(client, shard, progressListener, System::nanoTime);
  }

  /** Polls the job at {@code path} until it has a result, or fails after {@code timeout}. */
  JsonNode runJob(String path, Map<String, ?> parameters, Duration timeout)
      throws InterruptedException {
    Map<String, Object> body = new HashMap<>(parameters);
    body.put("request_id", UUID.randomUUID().toString());
    long startNs = nanoClock.getAsLong();
    long attemptStartNs = startNs;
    Long firstFailureNs = null;
    String detail = "";
    while (Duration.ofNanos(nanoClock.getAsLong() - startNs).compareTo(timeout) < 0) {
      try {
        JsonNode status = client.sendAdminRequest(client.getPrimary(shard).id(), path, body);
        if (status.hasNonNull("result")) {
          return status.path("result");
        }
        if (!status.path("detail").asText().equals(detail)) {
          detail = status.path("detail").asText();
          progressListener.accept("Shard " + shard + ": " + detail);
        }
        // Attempts that fail soon after their start do not restart FAILURE_TIMEOUT.
        if (nanoClock.getAsLong() - attemptStartNs > FAILURE_TIMEOUT.toNanos() / 2) {
          firstFailureNs = null;
        }
      } catch (IOException | RetryableException e) {
        detail = String.valueOf(e.getMessage());
        if (firstFailureNs == null) {
          firstFailureNs = nanoClock.getAsLong();
        } else if (nanoClock.getAsLong() - firstFailureNs > FAILURE_TIMEOUT.toNanos()) {
          throw new CommandException(detail, e);
        }
        Thread.sleep(RETRY_DELAY.toMillis());
        attemptStartNs = nanoClock.getAsLong();
      }
    }
    throw new CommandException("no result within " + timeout.toSeconds() + " s: " + detail);
  }
}
