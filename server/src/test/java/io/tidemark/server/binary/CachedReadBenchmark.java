package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.ReadResultCodec;
import io.tidemark.server.read.TestShard;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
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
 * Cached token reads per second on one saturated listener thread, over loopback TCP. Rows have 280
 * bytes, and the client compares every byte of every answer. The figure is the secondary result
 * {@code readCount}, which counts rows. benchmarks/valkey-reads.sh gives Valkey the same load.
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
  private static final String VALUE = "x".repeat(275);
  private static final byte[] ENCODED_VALUE = Key.of(VALUE).toByteArray();

  /** Read-backs concern the rows of the last second; 100,000 rows exceed the CPU's caches. */
  @Param({"1500", "100000"})
  public int rowCount;

  /** The number of requests in one socket write, and the number of keys in one request. */
  @Param({"8x1", "32x1", "256x1", "1x32", "8x32"})
  public String shape;

  private final TestShard shard = new TestShard();
  private BinaryServer server;
  private int pipelineDepth;
  private int keysPerRequest;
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
    private final Queue<List<Key>> pendingReads = new ArrayDeque<>();
    private final ByteBuf expected = Unpooled.buffer();

    @Setup
    public void openConnections(CachedReadBenchmark benchmark) throws IOException {
      while (clients.size() < CONNECTION_COUNT) {
        RawClient client = new RawClient(benchmark.server.getPort());
        client.authenticate("key");
        client.addMessage(new Message.DefineTable(0, TestShard.TABLE));
        client.addRead(1, benchmark.token, 0, List.of());
        client.receiveResponse(); // Consumes the schema, which precedes the first result.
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
    pipelineDepth = Integer.parseInt(shape.substring(0, shape.indexOf('x')));
    keysPerRequest = Integer.parseInt(shape.substring(shape.indexOf('x') + 1));
    long[] ids = LongStream.range(0, rowCount).toArray();
    token = shard.reader.createToken(shard.commitChange(VALUE, ids));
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
      for (int id = 1; id <= pipelineDepth; id++) {
        Key[] keys = new Key[keysPerRequest];
        // Uniform, like valkey-benchmark's keys.
        Arrays.setAll(keys, index -> Key.of(state.random.nextLong(rowCount)));
        state.pendingReads.add(Arrays.asList(keys));
        client.addRead(id, token, 0, Arrays.asList(keys));
      }
      client.flush();
    }
    for (RawClient client : state.clients) {
      state.expected.clear();
      for (int id = 1; id <= pipelineDepth; id++) {
        writeExpectedResult(state.expected, id, state.pendingReads.remove());
      }
      client.expectBytes(state.expected);
      state.readCount += (long) pipelineDepth * keysPerRequest;
    }
  }

  /** Derives the rows from their keys, because a lookup would cost as much as the server's. */
  private void writeExpectedResult(ByteBuf output, int id, List<Key> keys) {
    long fingerprint = TestShard.SCHEMA.getFingerprint();
    int frameIndex =
        ReadResultCodec.writeHeader(output, id, token.position(), fingerprint, true, 0);
    for (Key key : keys) {
      output.writeInt(key.getLength() + ENCODED_VALUE.length);
      output.writeBytes(key.getArray(), key.getOffset(), key.getLength()).writeBytes(ENCODED_VALUE);
    }
    Frames.endFrame(output, frameIndex);
  }
}
