package io.tidemark.server.gateway;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.*;
import io.tidemark.protocol.row.*;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.binary.*;
import io.tidemark.server.change.*;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.delivery.*;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.*;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.security.*;
import io.tidemark.server.watermark.*;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * One listener per shard that serves generated updates of the benchmark's orders, without MySQL.
 * Arguments: the certificates' directory, the first port, the shard count and the rate per shard.
 */
public final class SyntheticNodes {
  private static final int ORDER_COUNT = 20_000;
  private static final double KEY_SKEW = 0.6;
  private static final long GROUP_INTERVAL_NS = 2_200_000;
  private static final long HISTORY_ID = 7;
  private static final String LETTERS = "aaabcddeeeeefghhiiijkllmnnnooopqrrrsssttttuuvwxyz      0123456789";
  private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor();
  private static final TableSchema SCHEMA = createSchema();
  private static final CachePolicy POLICY = CachePolicy.of(SCHEMA, index -> Collation.BYTES);

  private final int shard;
  private final GatewayShard copy;
  private final TransactionAssembler assembler;
  private final Method applyBatch;
  private final EffectEncoder effects;
  private final Map<Long, DecodedTransaction> pending = new HashMap<>();
  private final Row[] rows = new Row[ORDER_COUNT];
  private final String[][] texts = new String[ORDER_COUNT][];
  private final long[] versions = new long[ORDER_COUNT];
  private final SplittableRandom random = new SplittableRandom();
  private final String uuid = UUID.randomUUID().toString();
  private long position = 1_000_000;
  private long nextCommitNs = System.nanoTime();

  private SyntheticNodes(int shard, int port, NodeTls tls) throws Exception {
    this.shard = shard;
    var registry = new SimpleMeterRegistry();
    var memory = new MemoryBudget(registry);
    var large = new LargeTransactionCache(1 << 20, memory, null, new ReplayQueue((task, delay) -> {}));
    copy = new GatewayShard(shard, null, null, new RecentEvents(8 << 20, large),
        SettingsBinder.bind(Map.of("cache_bytes", 16L << 20), ReadSettings.class), TIMER,
        Runnable::run, StreamMetrics.register(registry), registry);
    var field = GatewayShard.class.getDeclaredField("assembler");
    field.setAccessible(true);
    assembler = (TransactionAssembler) field.get(copy);
    applyBatch = GatewayShard.class.getDeclaredMethod("applyBatch", EventBatch.class);
    applyBatch.setAccessible(true);
    effects = new EffectEncoder(pending::remove, new Watermarks());
    publishEvents(List.of());
    EventSource source = new EventSource() {
      public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
        return copy.subscribe(request, onReadable);
      }
      public EffectEncoder createEffectEncoder() {
        return new EffectEncoder(assembler, new Watermarks());
      }
      public long getGatePosition() {
        return copy.getGatePosition();
      }
      public void addListener(Runnable listener) {
        copy.addListener(listener);
      }
      public void removeListener(Runnable listener) {
        copy.removeListener(listener);
      }
    };
    var state = new ServingState();
    state.update(NodeRole.REPLICA, true);
    var pacing = new PacingSettings(1, Duration.ZERO, Duration.ZERO);
    var context = new ListenerContext("s" + shard, state,
        List.of(new ServedShard(copy.toServedShard().reader(), source, null, null)), false, memory,
        new PacingController(pacing, System::nanoTime, registry),
        AdmissionController.start(AdmissionController.QuorumState.NONE, registry),
        new ApiKeys("key", "admin")::authenticate, tls::newListenerHandler,
        () -> Message.TopologyResult.EMPTY);
    BinaryServer.start(new InetSocketAddress("127.0.0.1", port), context,
        SettingsBinder.bind(Map.of("thread_count", 1), ListenerSettings.class), registry);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    NodeTls tls = NodeTls.load(new CertificateFiles(directory.resolve("ca.pem"), directory.resolve("gateway.pem")));
    List<SyntheticNodes> nodes = new ArrayList<>();
    for (int shard = 0; shard < Integer.parseInt(arguments[2]); shard++) {
      nodes.add(new SyntheticNodes(shard, Integer.parseInt(arguments[1]) + shard, tls));
    }
    System.out.println("ready");
    long dueNs = System.nanoTime();
    for (long turn = 0; ; turn++) {
      dueNs = Math.max(dueNs + GROUP_INTERVAL_NS / nodes.size(), System.nanoTime() - GROUP_INTERVAL_NS);
      LockSupport.parkNanos(dueNs - System.nanoTime());
      nodes.get((int) (turn % nodes.size())).commitGroup(Double.parseDouble(arguments[3]));
    }
  }

  /** Each row's time is that of the group, so the latency starts when the node can send it. */
  private void commitGroup(double ratePerSecond) throws Exception {
    long nowNs = System.nanoTime();
    nextCommitNs = Math.max(nextCommitNs, nowNs - 100_000_000);
    List<ChangeEvent> events = new ArrayList<>();
    for (; nextCommitNs < nowNs; nextCommitNs -= Math.log(1 - random.nextDouble()) * 1e9 / ratePerSecond) {
      int id = (int) (ORDER_COUNT * Math.pow(random.nextDouble(), 1 / (1 - KEY_SKEW)));
      Row before = rows[id] != null ? rows[id] : createRow(id, 0);
      Row after = rows[id] = createRow(id, nowNs / 1000);
      position++;
      Key key = after.getKey();
      events.add(new ChangeEvent(new Token(HISTORY_ID, shard, position, 0), Operation.UPDATE,
          SCHEMA.getTable(), SCHEMA, key, before, after, null,
          new TransactionInfo(uuid + ":" + position, System.currentTimeMillis(), 1)));
      pending.put(position, new DecodedTransaction(position,
          List.of(new CacheEffect.PutRow(SCHEMA, POLICY, key, before, after))));
    }
    if (!events.isEmpty()) {
      publishEvents(events);
    }
  }

  private void publishEvents(List<ChangeEvent> events) throws Exception {
    Token token = Token.endOf(HISTORY_ID, shard, position);
    Key encoded = effects.encodeThrough(token);
    if (encoded != null) {
      assembler.addEffects(encoded);
    }
    applyBatch.invoke(copy, new EventBatch(events, token, null));
  }

  private Row createRow(int id, long timeUs) {
    if (texts[id] == null) {
      texts[id] = new String[] {generateText(32), generateText(80), generateText(100)};
    }
    long version = ++versions[id];
    return Row.of(SCHEMA, (long) id, position, timeUs, version, 1999 + version, 1L, "confirmed",
        "USD", "2027-01-10 15:00:00.123456", texts[id][0], texts[id][1], texts[id][2]);
  }

  private String generateText(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, LETTERS.length()).forEach(index -> text.append(LETTERS.charAt(index)));
    return text.toString();
  }

  private static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>();
    for (String name : "id write_id scheduled_us version amount_cents quantity".split(" ")) {
      columns.add(Column.of(name, ColumnType.BIGINT));
    }
    for (String name : "status currency created_at email address note".split(" ")) {
      columns.add(Column.of(name, ColumnType.VARCHAR));
    }
    return new TableSchema(new TableName("bench", "orders"), columns, List.of(0));
  }
}
