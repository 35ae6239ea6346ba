package io.tidemark.server.fetch;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.ForkStore;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A shard's committed entries, and nodes with real logs that a test advances one by one. It is also
 * the nodes' network, which encodes each response. Not thread-safe.
 */
public final class TestShardLog implements LogTransport, Closeable {
  public static final List<String> NODE_IDS = List.of("a", "b", "c");

  public static final LogSettings SETTINGS =
      new LogSettings(1 << 14, 1 << 16, Duration.ofDays(1), 1 << 13);
  private static final long EPOCH_TERMS = 100_000;

  /** The surviving log; the entry of index 1 comes first. */
  public final List<StoredEntry> entries = new ArrayList<>();

  private final Path directory;
  private final Map<String, TestNode> nodes = new TreeMap<>();
  private long term;
  private long sequence;
  private long transactionNumber;
  private int directoryCount;

  /** One copy of the log. */
  public final class TestNode {
    public boolean isReachable = true;
    public boolean isCurrent = true;
    public boolean isRecovering;
    public boolean isLeader;
    public volatile long primaryVisible;
    private final PersistentLog log;
    private final SegmentStore store;

    private TestNode() throws IOException {
      log =
          new PersistentLog(
              directory.resolve("node-" + directoryCount++),
              SETTINGS,
              Map.of(),
              InstantSource.fixed(Instant.EPOCH));
      store = log.open();
    }

    /** Replaces any uncommitted entries, and stores and applies the committed ones. */
    public void catchUp() throws IOException {
      int appliedIndex = (int) log.getAppliedId().index();
      store.truncateSuffix(appliedIndex);
      List<StoredEntry> missing = entries.subList(appliedIndex, entries.size());
      store.appendEntries(missing);
      missing.forEach(log::applyEntry);
    }

    /** Stores an entry of a deposed leader, which is never committed. */
    public void storeUncommittedEntry() throws IOException {
      EntryId lastId = store.getLastId();
      store.appendEntries(
          List.of(new StoredEntry(lastId.term(), lastId.index() + 1, new byte[] {-1})));
    }

    public void applyRetention() throws IOException {
      log.maintainCheckpoints(Long.MAX_VALUE, Long.MAX_VALUE);
      store.truncatePrefix(log.getBaseId().index());
    }

    public byte[] readFile(String fileName) throws IOException {
      return Files.readAllBytes(log.resolveSnapshotFile(fileName));
    }

    LogSource getSource() {
      return new LogSource(
          0,
          log.getCommittedEntries(),
          () -> new ConsensusState(term, null, isLeader, isRecovering, true, null),
          () -> isCurrent,
          () -> primaryVisible);
    }
  }

  /** Creates a log that has only its genesis, on all nodes. The last node leads. */
  public TestShardLog(Path directory, Genesis genesis) throws IOException {
    this.directory = directory;
    startTerm();
    appendPayload(EntryCodec.encodeGenesis(genesis));
    for (String nodeId : NODE_IDS) {
      replaceNode(nodeId);
    }
  }

  public TestNode getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  public EntryId getLastId() {
    return entries.get(entries.size() - 1).getId();
  }

  public void startTerm() {
    term++;
    sequence = 0;
    entries.add(new StoredEntry(term, entries.size() + 1, new byte[0]));
  }

  public void appendTransactions(int count, int sizeBytes) {
    for (int index = 0; index < count; index++) {
      appendTransaction(TestTransactions.createTransaction(++transactionNumber, sizeBytes));
    }
  }

  /** Appends an XA prepare that is never resolved, and returns its events. */
  public byte[] appendPrepare(int sizeBytes) {
    transactionNumber++;
    BinlogTransaction prepare =
        TestTransactions.createTransaction(
            transactionNumber, sizeBytes, TransactionKind.XA_PREPARE, "x" + transactionNumber);
    appendTransaction(prepare);
    return prepare.bytes();
  }

  /** Discards the entries after {@code keptIndex}, and gives {@code nodeIds} the forked log. */
  public void forkLog(int keptIndex, List<String> nodeIds) throws IOException {
    entries.subList(keptIndex, entries.size()).clear();
    term += EPOCH_TERMS;
    startTerm();
    entries.add(
        new StoredEntry(
            term,
            entries.size() + 1,
            EntryCodec.encodeCommand(ForkStore.STATE_NAME, ForkStore.encodeCommand(term, 0))));
    for (String nodeId : nodeIds) {
      replaceNode(nodeId);
    }
  }

  public void catchUpNodes() throws IOException {
    for (TestNode node : nodes.values()) {
      node.catchUp();
    }
  }

  @Override
  public FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException {
    TestNode node = connectTo(nodeId);
    if (request.requiresLeader()) {
      if (!node.isLeader) {
        throw TidemarkException.of(ErrorCode.UNAVAILABLE, "not the leader");
      }
      node.catchUp();
    }
    return FetchResponse.fromBytes(
        node.getSource().readEntries(request).toBytes(), request.previousId());
  }

  @Override
  public byte[] fetchFile(String nodeId, FileRequest request) throws IOException {
    return connectTo(nodeId).getSource().readFile(request);
  }

  @Override
  public void close() throws IOException {
    for (TestNode node : nodes.values()) {
      node.log.close();
    }
  }

  /** Returns a fetcher with the clock of {@link #createClock}. */
  public static LogFetcher createFetcher(LogTransport transport, Runnable onSleep) {
    return new LogFetcher(NODE_IDS, transport, createClock(onSleep), Duration.ofSeconds(2));
  }

  /** Returns a clock that advances only in {@code sleep}, which then runs {@code onSleep}. */
  public static LogFetcher.Clock createClock(Runnable onSleep) {
    return new LogFetcher.Clock() {
      private long timeNs;

      @Override
      public long getTimeNs() {
        return timeNs;
      }

      @Override
      public void sleep(Duration duration) {
        timeNs += duration.toNanos();
        onSleep.run();
      }
    };
  }

  private TestNode connectTo(String nodeId) throws IOException {
    if (!getNode(nodeId).isReachable) {
      throw new IOException("connection refused");
    }
    return getNode(nodeId);
  }

  private void replaceNode(String nodeId) throws IOException {
    var node = new TestNode();
    node.isLeader = nodeId.equals("c");
    node.catchUp();
    TestNode replaced = nodes.put(nodeId, node);
    if (replaced != null) {
      replaced.log.close();
    }
  }

  private void appendTransaction(BinlogTransaction transaction) {
    appendPayload(EntryCodec.encodeTransactions(List.of(transaction)));
  }

  private void appendPayload(byte[] payload) {
    EntryCodec.setSequence(payload, sequence++);
    entries.add(new StoredEntry(term, entries.size() + 1, payload));
  }
}
