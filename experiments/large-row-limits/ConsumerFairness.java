import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Prints the delay from commit to handler for shard 0's live events, while the same consumer
 * replays a table of shard 1 for 3 s. Run by measure_fairness.py.
 *
 * <p>Arguments: CLIENT_JSON HTTP_URL MODE:TABLE...
 */
public class ConsumerFairness {
  private static final long HANDLER_COST_NS = 50_000;

  private final List<Long> delaysMs = new ArrayList<>();
  private final AtomicLong backlogCount = new AtomicLong();
  private final long startTimeMs = System.currentTimeMillis() + 1000;

  public static void main(String[] arguments) throws Exception {
    Path configFile = Path.of(arguments[0]);
    try (var client = TidemarkClient.connect(configFile)) {
      for (String phase : List.of(arguments).subList(2, arguments.length)) {
        String mode = phase.split(":")[0];
        String table = phase.split(":")[1];
        StartPosition liveStart;
        try (var probe = client.subscribe(SubscriptionRequest.builder().shard(0).build())) {
          liveStart = probe.pollBatch(Duration.ofSeconds(10)).getResumePosition();
        }
        var run = new ConsumerFairness();
        if (mode.equals("http")) {
          String query = "table=live.data&table=" + table + "&from=earliest&from=" + liveStart;
          run.consumeHttp(
              URI.create(arguments[1] + "/v1/events?" + query),
              ClientConfig.load(configFile).apiKey());
        } else {
          var builder = SubscriptionRequest.builder().table("live.data").table(table);
          run.consume(client, mode, builder.from(List.of(liveStart, StartPosition.earliest())).build());
        }
        run.printResult(phase);
      }
    }
  }

  private void consume(TidemarkClient client, String mode, SubscriptionRequest request)
      throws Exception {
    if (mode.equals("group")) {
      var options = GroupOptions.of("fairness-" + startTimeMs).withDrainTimeout(Duration.ZERO);
      try (var consumer = client.joinGroup(options, request, this::handleEvent)) {
        Thread.sleep(getRemainingMs());
      }
      return;
    }
    try (var subscription = client.subscribe(request)) {
      if (mode.equals("listener")) {
        subscription.setReadableListener(() -> drainBatches(subscription, Duration.ZERO));
        Thread.sleep(getRemainingMs());
      } else if (mode.equals("pollBatch")) {
        drainBatches(subscription, Duration.ofSeconds(3));
      }
      while (getRemainingMs() > 0) {
        subscription.poll(Duration.ofSeconds(1)).forEach(this::handleEvent);
      }
    }
  }

  private void drainBatches(Subscription subscription, Duration timeout) {
    try {
      EventBatch batch;
      while (getRemainingMs() > 0 && (batch = subscription.pollBatch(timeout)) != null) {
        batch.events().forEach(this::handleEvent);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void consumeHttp(URI uri, String apiKey) throws Exception {
    var connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + apiKey);
    var input = new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8);
    var lines = new BufferedReader(input);
    while (getRemainingMs() > 0) {
      String line = lines.readLine();
      int sourceIndex = line.lastIndexOf("\"source\"");
      int timeIndex = line.indexOf("\"ts_ms\":", sourceIndex);
      if (timeIndex >= 0 && line.indexOf("\"table\"", sourceIndex) >= 0) {
        long commitTimeMs = Long.parseLong(line, timeIndex + 8, timeIndex + 21, 10);
        recordEvent(line.indexOf("\"live\"", sourceIndex) >= 0, commitTimeMs);
      }
    }
    connection.disconnect();
  }

  private void handleEvent(ChangeEvent event) {
    recordEvent(event.token().shard() == 0, event.transaction().commitTimeMs());
  }

  private synchronized void recordEvent(boolean isLive, long commitTimeMs) {
    long nowMs = System.currentTimeMillis();
    if (!isLive) {
      backlogCount.incrementAndGet();
    } else if (nowMs >= startTimeMs) {
      delaysMs.add(nowMs - commitTimeMs);
    }
    for (long endNs = System.nanoTime() + HANDLER_COST_NS; System.nanoTime() < endNs; ) {
      Thread.onSpinWait();
    }
  }

  private long getRemainingMs() {
    return Math.max(0, startTimeMs + 2000 - System.currentTimeMillis());
  }

  private synchronized void printResult(String phase) {
    delaysMs.sort(null);
    int count = delaysMs.size();
    System.out.printf(
        "%s: p50 %d ms, p99 %d ms of %d live events; %d backlog events%n",
        phase,
        count == 0 ? -1 : delaysMs.get(count / 2),
        count == 0 ? -1 : delaysMs.get(count * 99 / 100),
        count,
        backlogCount.get());
  }
}
