package io.tidemark.it.routing;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Consumers of a {@link RoutedCluster} that read every event's row back. They check each answer,
 * and that their events have consecutive positions. Thread-safe.
 */
final class ReadBackConsumers implements AutoCloseable {
  /** The read-backs of one period: microseconds since the scheduled commit, and who answered. */
  record Period(Histogram latenciesUs, Map<String, LongAdder> readCountsByServer) {
    Period() {
      this(new ConcurrentHistogram(2), new ConcurrentHashMap<>());
    }

    double computeShare(String serverId) {
      long count = readCountsByServer.getOrDefault(serverId, new LongAdder()).sum();
      return (double) count / latenciesUs.getTotalCount();
    }

    @Override
    public String toString() {
      return new TreeMap<>(readCountsByServer).toString();
    }
  }

  final Queue<String> violations = new ConcurrentLinkedQueue<>();
  final Set<String> answeringServers = ConcurrentHashMap.newKeySet();
  private final EventLoops eventLoops;
  private final List<TidemarkClient> clients = new ArrayList<>();
  private volatile Period period = new Period();
  private volatile boolean isClosed;

  ReadBackConsumers(
      ClientConfig config, ClientOptions options, int consumerCount, int threadCount) {
    eventLoops = new EventLoops(threadCount);
    while (clients.size() < consumerCount) {
      TidemarkClient client = TidemarkClient.connect(config, options.withEventLoops(eventLoops));
      clients.add(client);
      Subscription subscription =
          client.subscribe(SubscriptionRequest.builder().table(RoutedCluster.TABLE).build());
      long[] lastPosition = {0};
      subscription.setReadableListener(() -> pollEvents(client, subscription, lastPosition));
      subscription.whenStarted().join();
    }
  }

  /** Returns the read-backs that finish in the next {@code durationMs}. */
  Period measurePeriod(long durationMs) throws InterruptedException {
    Period measured = new Period();
    period = measured;
    Thread.sleep(durationMs);
    period = new Period();
    return measured;
  }

  @Override
  public void close() {
    isClosed = true;
    clients.forEach(TidemarkClient::close);
    eventLoops.close();
  }

  private void pollEvents(TidemarkClient client, Subscription subscription, long[] lastPosition) {
    try {
      for (EventBatch batch; (batch = subscription.pollBatch()) != null; ) {
        for (ChangeEvent event : batch.events()) {
          long position = event.token().position();
          if (lastPosition[0] != 0 && position != lastPosition[0] + 1) {
            reportViolation("position " + position + " follows " + lastPosition[0]);
          }
          lastPosition[0] = position;
          readBack(client, event);
        }
      }
    } catch (RuntimeException e) {
      reportViolation("the subscription failed: " + e);
    }
  }

  private void readBack(TidemarkClient client, ChangeEvent event) {
    client
        .readAsync(event)
        .whenComplete(
            (result, error) -> {
              if (error != null || !event.after().equals(result.getFirstRow())) {
                reportViolation(
                    "the read of " + event.key() + " gave " + (error == null ? result : error));
                return;
              }
              answeringServers.add(result.nodeId());
              Period current = period;
              current
                  .latenciesUs()
                  .recordValue((System.nanoTime() - event.after().getLong("scheduled_ns")) / 1000);
              current
                  .readCountsByServer()
                  .computeIfAbsent(result.nodeId(), id -> new LongAdder())
                  .increment();
            });
  }

  private void reportViolation(String description) {
    if (!isClosed) {
      violations.add(description);
    }
  }
}
