package io.tidemark.testkit.observe;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.workload.BenchSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Records events and reads from every node over HTTP. The Java client avoids a faulty node, so only
 * these observers see what such a node answers. Not thread-safe.
 */
public final class NodeObservers implements AutoCloseable {
  private static final Duration END_TIMEOUT = Duration.ofMinutes(2);

  private final JdbcClient jdbc;
  private final List<Future<?>> tasks = new ArrayList<>();
  private final List<StreamObserver> streams = new ArrayList<>();
  private volatile boolean isStopped;

  /** Starts observing the shard of each of {@code startTokens}. */
  public NodeObservers(
      ClientConfig config,
      BenchSchema schema,
      List<Token> startTokens,
      RunClock clock,
      HistoryWriter history) {
    NodeHttp http = new NodeHttp(config);
    jdbc = JdbcClient.connect(config);
    for (Token token : startTokens) {
      var firstChange = new ObservedShard.ObservedChange(token, new RowId(BenchSchema.ORDERS, 1));
      ObservedShard shard =
          new ObservedShard(
              config, http, schema, token, clock, history, new AtomicReference<>(firstChange));
      for (ClientConfig.Node node : config.getNodes(token.shard())) {
        StreamObserver stream = new StreamObserver(shard, node);
        streams.add(stream);
        tasks.add(
            Tasks.startTask(
                "observe-stream",
                () -> {
                  stream.recordStream();
                  return node;
                }));
        tasks.add(
            Tasks.startTask(
                "observe-reads",
                () -> {
                  new ReadObserver(shard, node, jdbc.getNodeDataSource(node))
                      .recordReads(() -> isStopped);
                  return node;
                }));
      }
    }
  }

  /** Returns whether every stream has received a write that is at most {@code maxLag} old. */
  public boolean areCaughtUp(Duration maxLag) {
    return streams.stream()
        .allMatch(stream -> stream.getLagUs() <= TimeUnit.MICROSECONDS.convert(maxLag));
  }

  /** Stops the reads, and waits until every stream has reached the run's end marker. */
  public void awaitEnd() throws InterruptedException, ExecutionException, TimeoutException {
    isStopped = true;
    for (Future<?> task : tasks) {
      task.get(END_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  @Override
  public void close() {
    isStopped = true;
    tasks.forEach(task -> task.cancel(true));
    jdbc.close();
  }
}
