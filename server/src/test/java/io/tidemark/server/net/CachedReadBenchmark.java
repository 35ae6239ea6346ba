package io.tidemark.server.net;

import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.read.TestShard;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Threads;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Cached token reads per second on one saturated listener thread, over loopback TCP. Each read is
 * its own request for one 280-byte row, and the client checks every answer. The figure is the
 * secondary result {@code readCount}. benchmarks/valkey-reads.sh gives Valkey the same load.
 */
@State(Scope.Benchmark)
@Threads(6)
@Fork(
    value = 1,
    jvmArgs = {
      "-Xmx2g",
      "-Dio.netty.leakDetection.level=disabled",
      "-Dsun.misc.unsafe.memory.access=allow",
      "--enable-native-access=ALL-UNNAMED"
    })
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
public class CachedReadBenchmark {
  /** Read-backs concern the rows of the last second; 100,000 rows exceed the CPU's caches. */
  @Param({"1500", "100000"})
  public int rowCount;

  /** The number of requests in one socket write. */
  @Param({"8", "32", "256"})
  public int pipelineDepth;

  private final TestShard shard = new TestShard();
  private BinaryServer server;
  private List<Key> keys;
  private Row[] rows;
  private Token token;
  private double previousReadCount;
  private long previousCpuTimeNs;

  /** One client thread's connections, enough of them that the listener never sleeps. */
  @State(Scope.Thread)
  @AuxCounters
  public static class ClientState {
    private static final int CONNECTION_COUNT = 8;
    public long readCount;
    private final SplittableRandom random = new SplittableRandom();
    private final List<RawClient> clients = new ArrayList<>();

    @Setup
    public void openConnections(CachedReadBenchmark benchmark) throws IOException {
      while (clients.size() < CONNECTION_COUNT) {
        RawClient client = new RawClient(benchmark.server.getPort());
        client.authenticate("key");
        client.addMessage(new Message.DefineTable(0, TestShard.TABLE));
        clients.add(client);
      }
    }

    @TearDown
    public void closeConnections() throws IOException {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  @Setup
  public void startServer() throws IOException {

    long[] ids = LongStream.range(0, rowCount).toArray();
    token = shard.reader.createToken(shard.commitChange("x".repeat(275), ids));
    keys = TestShard.createKeys(ids);
    rows = shard.getRows(token.position(), keys);
    server =
        BinaryServerTest.startListener(
            shard, new ListenerSettings(1, 100, 100, 64 << 20, 1, Duration.ZERO, Duration.ZERO));
  }

  /** Prints the cost in CPU time, which does not depend on the clients saturating the listener. */
  @TearDown(Level.Iteration)
  public void printListenerCost() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long cpuTimeNs =
        Arrays.stream(threads.dumpAllThreads(false, false))
            .filter(thread -> thread.getThreadName().startsWith("tidemark-binary"))
            .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
            .sum();
    double readCount = shard.registry.counter("tidemark.reads", "result", "hit").count();
    System.out.printf(
        "%.0f ns of listener CPU per read%n",
        (cpuTimeNs - previousCpuTimeNs) / (readCount - previousReadCount));
    previousCpuTimeNs = cpuTimeNs;
    previousReadCount = readCount;
  }

  @TearDown
  public void stopServer() {
    server.close();
  }

  @Benchmark
  public void readRows(ClientState state) throws IOException {
    for (RawClient client : state.clients) {
      for (int count = 0; count < pipelineDepth; count++) {
        // Uniform, like valkey-benchmark's keys. The key's index is the request id.
        int index = state.random.nextInt(1, rowCount);
        client.addRead(index, token, 0, List.of(keys.get(index)));
      }
      client.flush();
    }
    for (RawClient client : state.clients) {
      for (int count = 0; count < pipelineDepth; count++) {
        RawClient.Response response = client.receiveResponse();
        if (!rows[response.id()].equals(((ReadResult) response.body()).getFirstRow())) {
          throw new AssertionError("wrong answer: " + response);
        }
      }
      state.readCount += pipelineDepth;
    }
  }
}
