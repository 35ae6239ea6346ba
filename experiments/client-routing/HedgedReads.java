import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Compares read latency under several hedge delays, side by side on the same live traffic.
 * Arguments: client.json, seconds of warm-up, seconds of measurement.
 */
public final class HedgedReads {
  private static final int CLIENTS_PER_DELAY = 8;

  private record Variant(int hedgeDelayMs, Recorder latenciesUs, LongAdder failureCount) {}

  public static void main(String[] arguments) throws Exception {
    ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
    List<Variant> variants = new ArrayList<>();
    for (int hedgeDelayMs : new int[] {2, 5, 10, 20, 50, 60_000}) {
      Variant variant = new Variant(hedgeDelayMs, new Recorder(3), new LongAdder());
      variants.add(variant);
      for (int index = 0; index < CLIENTS_PER_DELAY; index++) {
        startConsumer(config, variant);
      }
    }
    Thread.sleep(1000 * Long.parseLong(arguments[1]));
    variants.forEach(variant -> variant.latenciesUs().reset());
    Thread.sleep(1000 * Long.parseLong(arguments[2]));
    for (Variant variant : variants) {
      Histogram histogram = variant.latenciesUs().getIntervalHistogram();
      System.out.printf(
          "hedge_ms=%d reads=%d failures=%d p50=%.1f p99=%.1f p999=%.1f max=%.0f%n",
          variant.hedgeDelayMs(),
          histogram.getTotalCount(),
          variant.failureCount().sum(),
          histogram.getValueAtPercentile(50) / 1e3,
          histogram.getValueAtPercentile(99) / 1e3,
          histogram.getValueAtPercentile(99.9) / 1e3,
          histogram.getMaxValue() / 1e3);
    }
  }

  private static void startConsumer(ClientConfig config, Variant variant) {
    var options = ClientOptions.DEFAULTS.withHedgeDelay(Duration.ofMillis(variant.hedgeDelayMs()));
    TidemarkClient client = TidemarkClient.connect(config, options);
    Subscription events = client.subscribe(SubscriptionRequest.builder().keysOnly(true).build());
    events.setReadableListener(
        () -> {
          for (EventBatch batch; (batch = events.pollBatch()) != null; ) {
            batch.events().forEach(event -> timeRead(client, event, variant));
          }
        });
  }

  private static void timeRead(TidemarkClient client, ChangeEvent event, Variant variant) {
    if (event.key() == null) {
      return;
    }
    long startNs = System.nanoTime();
    client
        .readAsync(event)
        .whenComplete(
            (result, error) -> {
              variant.latenciesUs().recordValue((System.nanoTime() - startNs) / 1000);
              variant.failureCount().add(error == null ? 0 : 1);
            });
  }
}
