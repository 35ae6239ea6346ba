package io.tidemark.testkit.load;

import io.tidemark.client.*;
import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.workload.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

/**
 * Runs the benchmark's consumers without its writers. Arguments: client.json, the numbers of
 * consumers and threads, and the seconds of warm-up and of measurement.
 */
public final class CheckedConsumers {
  public static void main(String[] arguments) throws Exception {
    ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
    List<String> tokens;
    try (var client = TidemarkClient.connect(config, ClientOptions.DEFAULTS);
        var subscription = client.subscribe(SubscriptionRequest.builder().build())) {
      subscription.whenStarted().get();
      tokens = subscription.getResumePositions().stream().map(start -> start.getLogToken().toString()).toList();
    }
    var settings = LoadSettings.createSmall(tokens.size(), 1458, 300, Duration.ofSeconds(10), 1);
    var clock = new RunClock();
    clock.shiftTime(System.nanoTime() / 1000 - clock.getTimeUs());
    var violations = new Violations();
    var context = new RunContext(settings, new BenchSchema("bench", Set.of()), settings.createWorkload(), clock, violations, null);
    long startUs = clock.getTimeUs();
    long measureUs = startUs + Long.parseLong(arguments[3]) * RunClock.SECOND_US;
    var window = new RunWindow(startUs, measureUs, measureUs + Long.parseLong(arguments[4]) * RunClock.SECOND_US);
    List<Integer> indexes = IntStream.range(100, 100 + Integer.parseInt(arguments[1])).boxed().toList();
    List<Recorder> recorders = new ArrayList<>();
    var pool = new ConsumerPool(context);
    pool.startConsumers(config, new Assignment(settings, "bench", tokens, List.of(), indexes),
        Integer.parseInt(arguments[2]), () -> {
          var recorder = new Recorder(settings);
          recorder.setWindow(window);
          recorders.add(recorder);
          return recorder;
        });
    clock.sleepUntil(window.measureUs());
    System.out.println("start");
    clock.sleepUntil(window.endUs());
    System.out.println("end");
    Thread.sleep(1000);
    Measurements total = Measurements.createEmpty();
    recorders.forEach(recorder -> recorder.copyInto(total));
    Percentiles latency = total.summarizeTimer(Measurements.Timer.READ_BACK);
    System.out.printf("%d %.1f %.1f %.1f %d%n", total.getCompletedCount(Measurements.Timer.READ_BACK),
        latency.p50(), latency.p99(), latency.p999(),
        violations.getTotalCount() + total.getCount(Measurements.Counter.FAILED_READ));
    System.exit(0);
  }
}
