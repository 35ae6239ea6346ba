package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.RetryableException;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.fetch.FileRequest;
import io.tidemark.server.fetch.LogTransport;
import io.tidemark.server.fetch.TestShardLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ArchiverTest {
  private static final int UNIT_BYTES = 1 << 13;

  @TempDir private Path directory;
  private TestShardLog shard;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShardLog(directory, TestTransactions.GENESIS);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @Test
  void resumesAndLeavesEarlierUnitsUnchanged() throws Exception {
    shard.appendTransactions(20, 1000);
    List<Unit> first = copyLog(shard).getUnits();
    assertThat(copyLog(shard).getUnits()).as("a run without new entries").isEqualTo(first);
    shard.startTerm();
    shard.appendTransactions(3, 1000);
    Files.writeString(getArchive().resolve("unit.tmp"), "left by a killed run");

    ArchiveIndex index = copyLog(shard);

    assertThat(index.getUnits()).hasSize(4).startsWith(first.toArray(Unit[]::new));
    assertThat(index.getUnits().get(3).name())
        .isEqualTo("0000000000000002-0000000000000026-1-22-23-000000000000002a.unit");
    assertHoldsWholeLog(index);
  }

  @Test
  void continuesAfterTheLastEntryThatAForkKept() throws Exception {
    shard.appendTransactions(20, 1000);
    List<Unit> first = copyLog(shard).getUnits();
    shard.forkLog(13, TestShardLog.NODE_IDS);

    ArchiveIndex index = copyLog(shard);

    assertHoldsWholeLog(index);
    assertThat(index.getUnits()).hasSize(first.size() + 1);
    UnitMetadata forked = createArchive().readMetadata(index.getUnits().get(first.size()));
    assertThat(forked.previousId()).isEqualTo(new EntryId(1, 13));
    assertThat(forked.forks()).extracting(Lineage.Fork::position).containsExactly(11L);
    assertThat(forked.name()).contains(Long.toHexString(forked.forks().get(0).historyId()));
  }

  @Test
  void recordsAGapWithTheCheckpointAndItsPreparedTransactions() throws Exception {
    copyLog(shard);
    byte[] prepare = shard.appendPrepare(FetchRequest.MAX_BYTES + 5);
    shard.appendTransactions(200, 1000);
    shard.catchUpNodes();
    for (String nodeId : TestShardLog.NODE_IDS) {
      shard.getNode(nodeId).applyRetention();
    }

    ArchiveIndex index = copyLog(shard);

    Unit gap = index.getUnits().get(1);
    assertThat(gap.previousId()).isEqualTo(new EntryId(1, 2));
    assertThat(createArchive().readHead().gapPosition()).isEqualTo(gap.position());
    assertHasPrepare(index, gap, prepare);
    assertThat(index.getLastId()).isEqualTo(shard.getLastId());
  }

  @Test
  void copiesWhatAFollowerHasAndThenReportsTheMissingLeader() throws Exception {
    shard.appendTransactions(5, 1000);
    shard.catchUpNodes();
    shard.getNode("c").isReachable = false;

    assertThatThrownBy(() -> copyLog(shard)).hasMessageContainingAll("through 7", "no leader");
    assertHoldsWholeLog(createArchive().loadIndex());
  }

  @Test
  void refusesAnotherLogShardOrAnIncompleteDirectory() throws Exception {
    shard.appendTransactions(20, 1000);
    List<Unit> units = copyLog(shard).getUnits();
    var genesis = new Genesis(43, GtidSet.EMPTY, false, Catalog.EMPTY);
    try (var other = new TestShardLog(directory.resolve("other"), genesis)) {
      other.appendTransactions(30, 1000);
      assertThatThrownBy(() -> copyLog(other)).hasMessageContaining("use a new directory");
    }
    assertThatThrownBy(() -> openWriter(LogArchive.ofDirectory(getArchive(), 1, directory)))
        .hasMessageContaining("belongs to shard 0");
    assertThat(createArchive().loadIndex().getUnits()).isEqualTo(units);
    Files.delete(getArchive().resolve(units.get(1).name()));
    LogArchive archive = createArchive();
    assertThatThrownBy(() -> archive.checkComplete(archive.readHead(), archive.loadIndex()))
        .hasMessageContaining("a unit is missing");
  }

  @Test
  void detectsAndCopiesAgainALostOrDamagedEnd() throws Exception {
    shard.appendTransactions(30, 1000);
    List<Unit> units = copyLog(shard).getUnits();
    Files.delete(getArchive().resolve(units.get(units.size() - 1).name()));
    LogArchive archive = createArchive();
    assertThatThrownBy(() -> archive.checkComplete(archive.readHead(), archive.loadIndex()))
        .hasMessageContaining("a unit is missing");
    Files.writeString(getArchive().resolve(units.get(1).name()), "damaged");

    assertHoldsWholeLog(copyLog(shard));
  }

  @Test
  void writesCheckpointsWithTheirPreparedTransactionsAndPositions() throws Exception {
    byte[] prepare = shard.appendPrepare(5000);
    shard.appendTransactions(100, 1000);
    copyLog(shard);
    shard.appendTransactions(200, 1000);

    ArchiveIndex index = copyLog(shard);

    assertThat(index.listCheckpoints()).hasSizeGreaterThan(2).noneMatch(Unit::isGap);
    for (Unit checkpoint : index.listCheckpoints()) {
      assertHasPrepare(index, checkpoint, prepare);
    }
    // The log has one entry for its term, one for its genesis, and one for each transaction.
    assertThat(index.getUnits()).allMatch(unit -> unit.position() == unit.lastId().index() - 2);
    assertThat(ArchivedLog.findStart(createArchive(), index, 290))
        .as("precedes the prepare")
        .isNull();
  }

  @Test
  void ignoresWhatADeposedWriterAddsBeforeAndAfterAFork() throws Exception {
    shard.appendTransactions(5, 1000);
    copyLog(shard);
    try (ArchiveWriter deposed = openWriter(createArchive())) {
      shard.appendTransactions(7, 500);
      shard.catchUpNodes();
      deposed.appendEntries(shard.fetchEntries("a", deposed.createRequest(FetchRequest.MAX_BYTES)));
      shard.forkLog(10, TestShardLog.NODE_IDS);
      shard.appendTransactions(2, 1000);
      copyLog(shard);

      deposed.writeHead(0);
    }

    assertHoldsWholeLog(createArchive().loadIndex());
    shard.appendTransactions(20, 1000);
    assertHoldsWholeLog(copyLog(shard));
  }

  /** Commits, lag, retention, forks and lost responses happen between any two requests. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void equalsTheSurvivingLogUnderRandomFaults(long seed) throws Exception {
    var network = new FaultyNetwork(new SplittableRandom(seed));
    int successCount = 0;
    for (int run = 0; run < 30; run++) {
      network.injectFaults(12);
      EntryId committedId = shard.getLastId();
      int forkCount = network.forkCount;
      try {
        ArchiveIndex index = copyLog(network);
        assertThat(index.getLastId()).isGreaterThanOrEqualTo(committedId);
        if (forkCount == network.forkCount) {
          assertHoldsSurvivingLog(index);
          successCount++;
        }
      } catch (RetryableException e) {
        createArchive().loadIndex();
      }
    }
    assertThat(successCount).isGreaterThan(15);
  }

  private final class FaultyNetwork implements LogTransport {
    private final SplittableRandom random;
    private int forkCount;
    private boolean hasStaleNode;

    FaultyNetwork(SplittableRandom random) {
      this.random = random;
    }

    @Override
    public FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException {
      disturbRequest(nodeId);
      var smallRequest =
          new FetchRequest(
              0,
              request.genesisId(),
              request.previousId(),
              Math.min(request.maxBytes(), 20_000),
              0,
              0,
              request.requiresLeader());
      return shard.fetchEntries(nodeId, smallRequest);
    }

    @Override
    public byte[] fetchFile(String nodeId, FileRequest request) throws IOException {
      disturbRequest(nodeId);
      return shard.fetchFile(nodeId, request);
    }

    private void disturbRequest(String nodeId) throws IOException {
      injectFaults(random.nextInt(2));
      if (random.nextInt(5) == 0) {
        throw new IOException("the response of " + nodeId + " was lost");
      }
    }

    void injectFaults(int count) throws IOException {
      for (int index = 0; index < count; index++) {
        injectFault(TestShardLog.NODE_IDS.get(random.nextInt(hasStaleNode ? 1 : 0, 3)));
      }
    }

    private void injectFault(String nodeId) throws IOException {
      int choice = random.nextInt(100);
      if (choice < 35) {
        shard.appendTransactions(random.nextInt(1, 12), random.nextInt(100, 3000));
      } else if (choice < 65) {
        shard.getNode(nodeId).catchUp();
      } else if (choice < 80) {
        shard.getNode(nodeId).applyRetention();
      } else if (choice < 90) {
        shard.getNode(nodeId).storeUncommittedEntry();
      } else if (choice < 96) {
        shard.startTerm();
      } else if (choice < 98) {
        shard.appendPrepare(500);
      } else {
        // Node a can be cut off, and go on serving the discarded entries.
        hasStaleNode = random.nextBoolean();
        forkCount++;
        shard.forkLog(
            Math.max(2, shard.entries.size() - random.nextInt(120)),
            TestShardLog.NODE_IDS.subList(hasStaleNode ? 1 : 0, 3));
        shard.getNode("a").isCurrent = !hasStaleNode;
      }
    }
  }

  /** Before a gap, no node could tell whether a fork has discarded an entry. */
  private void assertHoldsSurvivingLog(ArchiveIndex index) throws IOException {
    List<ArchiveIndex.Span> spans = index.getSpans();
    int firstIndex = 0;
    for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
      firstIndex = spans.get(spanIndex).unit().isGap() ? spanIndex : firstIndex;
    }
    Unit first = spans.get(firstIndex).unit();
    int startIndex = first.isGap() ? (int) first.lastId().index() : 0;
    assertEqualEntries(
        readEntries(spans.subList(firstIndex, spans.size())),
        shard.entries.subList(startIndex, (int) index.getLastId().index()));
  }

  private void assertHoldsWholeLog(ArchiveIndex index) throws IOException {
    assertEqualEntries(readEntries(index.getSpans()), shard.entries);
  }

  private static void assertEqualEntries(List<StoredEntry> actual, List<StoredEntry> expected) {
    assertThat(actual)
        .extracting(StoredEntry::getId)
        .isEqualTo(expected.stream().map(StoredEntry::getId).toList());
    assertThat(
            Arrays.mismatch(
                Records.encodeRecords(new byte[0], actual),
                Records.encodeRecords(new byte[0], expected)))
        .isEqualTo(-1);
  }

  private List<StoredEntry> readEntries(List<ArchiveIndex.Span> spans) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    for (ArchiveIndex.Span span : spans) {
      entries.addAll(createArchive().readEntries(span.unit()));
      entries.removeIf(entry -> entry.index() > span.lastIndex());
    }
    return entries;
  }

  private ArchiveIndex copyLog(LogTransport transport) throws Exception {
    if (transport instanceof TestShardLog log) {
      log.catchUpNodes();
    }
    try (ArchiveWriter writer = openWriter(createArchive())) {
      new Archiver(TestShardLog.createFetcher(transport, () -> {}), writer).copyCommittedLog();
      writer.writeHead(0);
    }
    return createArchive().loadIndex();
  }

  private void assertHasPrepare(ArchiveIndex index, Unit checkpoint, byte[] prepare)
      throws IOException {
    try (ArchivedLog log = ArchivedLog.open(createArchive(), index, checkpoint);
        InputStream events = log.getLog().listPreparedTransactions().get(0).openStream()) {
      assertThat(events.readAllBytes()).isEqualTo(prepare);
      assertThat(log.getLog().getLastPosition()).isEqualTo(checkpoint.position());
    }
  }

  private static ArchiveWriter openWriter(LogArchive archive) throws IOException {
    return ArchiveWriter.open(archive, UNIT_BYTES, InstantSource.system(), unit -> {});
  }

  private LogArchive createArchive() {
    return LogArchive.ofDirectory(getArchive(), 0, directory);
  }

  private Path getArchive() {
    return directory.resolve("archive");
  }
}
