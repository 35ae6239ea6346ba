package io.tidemark.server.log;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static io.tidemark.server.log.TestTransactions.SERVER_UUID;
import static io.tidemark.server.log.TestTransactions.createTransaction;
import static io.tidemark.server.log.TestTransactions.readNumbers;
import static io.tidemark.server.log.TestTransactions.verifyContent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.store.CorruptLogException;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import io.tidemark.server.log.store.TestFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In these tests a transaction's GTID number equals its position. */
class PersistentLogTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final LogSettings SETTINGS =
      new LogSettings(SEGMENT_BYTES, 8L * SEGMENT_BYTES, Duration.ofHours(1), 20_000);
  private static final Catalog OTHER_CATALOG = new Catalog(List.of(), List.of(), true);
  private static final String XID = "X'01',X'',1";

  private Path directory;
  private TestLog log;

  static LongStream getSeeds() {
    return LongStream.range(0, 12);
  }

  @BeforeEach
  void openLog(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    log = new TestLog(directory, SETTINGS);
    assertThat(log.getLog().findLongestPrefix(GtidSet.EMPTY)).isEqualTo(CommittedLog.NO_POSITION);
    log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void answersLikeListOfTransactions(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Catalog> catalogs = new ArrayList<>();
    Catalog catalog = GENESIS.catalog();
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(30)) {
        case 0 -> reopenLog();
        case 1 -> {
          log.appendPayload(EntryCodec.encodeChunk(true, new byte[random.nextInt(9000)]));
          log.startTerm();
        }
        case 2 -> {
          log.appendPayload(EntryCodec.encodeChunk(true, new byte[10]));
          log.appendInChunks(createTransaction(getNextNumber(), random.nextInt(1, 90_000)), 7000);
        }
        case 3, 4 -> {
          catalog = random.nextBoolean() ? OTHER_CATALOG : Catalog.EMPTY;
          log.appendPayload(EntryCodec.encodeCatalog(catalog));
        }
        case 5, 6, 7 -> log.runMaintenance(log.getLog().getLastPosition());
        default -> appendGroup(random.nextInt(1, 6), random.nextInt(1, 2000));
      }
      while (catalogs.size() < log.getLog().getLastPosition()) {
        catalogs.add(catalog);
      }
      if (log.getLog().getFirstPosition() <= catalogs.size()) {
        long position = random.nextLong(log.getLog().getFirstPosition(), catalogs.size() + 1L);
        verifyLookups(position, catalogs.get((int) position - 1));
      }
    }
    long firstPosition = log.getLog().getFirstPosition();
    assertThat(firstPosition).isGreaterThan(1);
    assertThat(readNumbers(log.getLog()))
        .isEqualTo(LongStream.rangeClosed(firstPosition, catalogs.size()).boxed().toList());
  }

  @Test
  void voidsRestOfTermAfterLostAppend() throws IOException {
    appendGroup(1, 10);
    log.skipSequence();
    assertThat(log.appendTransaction(createTransaction(3, 10)).isAccepted()).isFalse();
    assertThat(log.appendTransaction(createTransaction(4, 10)).isAccepted()).isFalse();
    log.startTerm();
    appendGroup(1, 10);
    assertThat(log.appendPayload(EntryCodec.encodeGenesis(GENESIS)).isAccepted()).isFalse();

    reopenLog();
    assertThat(readNumbers(log.getLog())).containsExactly(1L, 2L);
  }

  @Test
  void neverReadsAheadIntoUncommittedEntries() throws IOException {
    appendGroup(1, 30_000);
    log.storeEntries();
    appendGroup(1, 10);
    log.storeEntries();
    long lastIndex = log.store.getLastId().index();
    byte[] uncommitted = EntryCodec.encodeTransactions(List.of(createTransaction(99, 10)));
    EntryCodec.setSequence(uncommitted, 3);
    log.store.appendEntries(List.of(new StoredEntry(1, lastIndex + 1, uncommitted)));
    LogCursor cursor = log.getLog().openCursor(0);
    cursor.poll();

    log.store.truncateSuffix(lastIndex);
    log.startTerm();
    appendGroup(1, 10);
    cursor.poll();
    assertThat(requireNonNull(cursor.poll()).getGtid().number()).isEqualTo(3);
  }

  @Test
  void expiresByAgeOnlyWhatMysqlHasApplied() throws IOException {
    appendGroup(10, 100);
    log.setTime(Instant.EPOCH.plus(Duration.ofMinutes(59)));
    log.runMaintenance(10);
    log.setTime(Instant.EPOCH.plus(Duration.ofMinutes(61)));
    log.runMaintenance(9);
    assertThat(log.getLog().getFirstPosition()).isEqualTo(1);

    log.runMaintenance(10);
    assertThat(log.getLog().getFirstPosition()).isEqualTo(11);

    assertThatThrownBy(() -> log.getLog().openCursor(9))
        .isInstanceOf(PositionExpiredException.class);
    assertThat(log.getLog().findPosition(new Gtid(SERVER_UUID, 3))).isEqualTo(10);
    assertThat(log.getLog().findLongestPrefix(getGtidSet(9))).isEqualTo(CommittedLog.NO_POSITION);
    assertThat(log.getLog().findLongestPrefix(getGtidSet(10))).isEqualTo(10);
  }

  @Test
  void boundsSizeEvenIfMysqlAppliesNothing() throws IOException {
    LogCursor slowCursor = log.getLog().openCursor(0);
    appendSegments(40);
    log.runMaintenance(-1);
    assertThat(TestFiles.listSegments(directory)).hasSizeBetween(16, 18);
    log.runMaintenance(log.getLog().getLastPosition());
    assertThat(TestFiles.listSegments(directory)).hasSizeBetween(8, 10);
    assertThatThrownBy(slowCursor::poll).isInstanceOf(PositionExpiredException.class);
  }

  @Test
  void preservesUnresolvedPrepareUntilItsCommitExpires() throws IOException {
    log.appendTransaction(createTransaction(1, 500, TransactionKind.XA_PREPARE, XID));
    log.appendTransaction(createTransaction(2, 10, TransactionKind.XA_ROLLBACK, XID));
    log.appendTransaction(createTransaction(3, 700, TransactionKind.XA_PREPARE, XID));
    log.appendPayload(EntryCodec.encodeCatalog(OTHER_CATALOG));
    appendSegments(12);
    log.runMaintenance(Long.MAX_VALUE);
    long commitPosition = getNextNumber();
    log.appendTransaction(createTransaction(commitPosition, 10, TransactionKind.XA_COMMIT, XID));
    reopenLog();

    assertThat(log.getLog().getFirstPosition()).isGreaterThan(3);
    LoggedTransaction prepared =
        requireNonNull(readTransaction(commitPosition).getPreparedTransaction());
    assertThat(prepared.getPosition()).isEqualTo(3);
    assertThat(prepared.getCatalog()).isEqualTo(GENESIS.catalog());
    verifyContent(prepared);

    appendSegments(12);
    log.runMaintenance(Long.MAX_VALUE);
    assertThat(TestFiles.listFiles(directory, ".prepared")).isEmpty();
  }

  @Test
  void treatsTruncatedPreparedFileAsCorrupt() throws IOException {
    log.appendTransaction(createTransaction(1, 500, TransactionKind.XA_PREPARE, XID));
    appendSegments(12);
    log.runMaintenance(Long.MAX_VALUE);
    Path file = Files.write(TestFiles.listFiles(directory, ".prepared").get(0), new byte[0]);

    assertThatThrownBy(() -> log.persistentLog.verifySnapshotFile(file))
        .isInstanceOf(CorruptLogException.class);
    assertThat(log.persistentLog.open().getLastId()).isEqualTo(EntryId.NONE);
    assertThat(file).doesNotExist();
  }

  @Test
  void keepsTheAttributesOfAPrepareInCheckpoints() throws IOException {
    TransactionAttributes attributes =
        new TransactionAttributes(
            List.of(new TableName("shop", "größe")),
            "Asia/Tokyo",
            DivergenceRisk.UNLOGGED_STATE,
            false);
    log.appendTransaction(
        addAttributes(createTransaction(1, 500, TransactionKind.XA_PREPARE, XID), attributes));
    appendSegments(12);
    log.runMaintenance(Long.MAX_VALUE);
    long commitPosition = getNextNumber();
    log.appendTransaction(createTransaction(commitPosition, 10, TransactionKind.XA_COMMIT, XID));
    reopenLog();

    LoggedTransaction commit = readTransaction(commitPosition);
    assertThat(commit.getTables()).isEqualTo(attributes.tables());
    assertThat(requireNonNull(commit.getPreparedTransaction()).getInfo().attributes())
        .isEqualTo(attributes);
  }

  @Test
  void correctionIsPendingUntilItsEntryOrANewTerm() throws IOException {
    TransactionAttributes attributes = new TransactionAttributes(null, null, null, true);
    log.appendTransaction(addAttributes(createTransaction(1, 10), attributes));
    log.appendInChunks(addAttributes(createTransaction(2, 900), attributes), 400);
    appendSegments(2);
    assertThat(readTransaction(2).pollCorrection()).isNull();

    log.appendPayload(EntryCodec.encodeCorrection(readTransaction(2).getGtid(), new byte[] {7}));
    assertThat(readTransaction(1).pollCorrection()).isNull();
    log.startTerm();
    reopenLog();

    assertThat(readTransaction(1).pollCorrection()).isEmpty();
    assertThat(readTransaction(2).pollCorrection()).containsExactly(7);
  }

  @Test
  void keepsNewestEntriesWhenOldSegmentIsCorrupt() throws IOException {
    appendSegments(6);
    log.runMaintenance(0);
    long lastPosition = log.getLog().getLastPosition();
    TestFiles.invertByte(TestFiles.listSegments(directory).get(1), 5000);
    assertThatThrownBy(() -> readNumbers(log.getLog())).isInstanceOf(UncheckedIOException.class);

    log.runMaintenance(0);
    assertThat(log.getLog().getFirstPosition()).isBetween(2L, lastPosition * 2 / 3);
    assertThat(readNumbers(log.getLog())).endsWith(lastPosition);
  }

  @Test
  void restartsFromOlderCheckpointWhenNewestIsCorrupt() throws IOException {
    log.appendCommand();
    appendSegments(3);
    log.runMaintenance(0);
    LogPrefix end = log.getLog().getEnd();
    List<Path> checkpoints = TestFiles.listFiles(directory, ".checkpoint");
    TestFiles.invertByte(checkpoints.get(checkpoints.size() - 1), 30);

    reopenLog();
    assertThat(log.getLog().getEnd()).isEqualTo(end);
    assertThat(readNumbers(log.getLog())).hasSize((int) end.position());
  }

  private void verifyLookups(long position, Catalog expectedCatalog) throws IOException {
    CommittedLog committed = log.getLog();
    LoggedTransaction transaction = readTransaction(position);
    verifyContent(transaction);
    assertThat(transaction.getGtid().number()).isEqualTo(position);
    assertThat(transaction.getCatalog()).isEqualTo(expectedCatalog);
    assertThat(committed.findPosition(transaction.getGtid())).isEqualTo(position);
    assertThat(committed.findPositionBeforeTime(transaction.getCommitTimeMicros()))
        .isEqualTo(position - 1);
    GtidSet withHole = getGtidSet(position).with(new Gtid(SERVER_UUID, position + 2));
    assertThat(committed.findLongestPrefix(withHole)).isEqualTo(position);
    assertThat(committed.findPosition(new Gtid(SERVER_UUID, getNextNumber())))
        .isEqualTo(CommittedLog.NO_POSITION);
    assertThat(committed.getEnd().gtidSet()).isEqualTo(getGtidSet(committed.getLastPosition()));
  }

  private static GtidSet getGtidSet(long position) {
    return GENESIS.baseGtidSet().union(GtidSet.parse(SERVER_UUID + ":1-" + position));
  }

  private LoggedTransaction readTransaction(long position) {
    return requireNonNull(log.getLog().openCursor(position - 1).poll());
  }

  private long getNextNumber() {
    return log.getLog().getLastPosition() + 1;
  }

  private void appendGroup(int transactionCount, int sizeBytes) {
    List<BinlogTransaction> group = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      group.add(createTransaction(getNextNumber() + index, sizeBytes));
    }
    assertThat(log.appendPayload(EntryCodec.encodeTransactions(group)).isAccepted()).isTrue();
  }

  private void appendSegments(int segmentCount) throws IOException {
    for (int segment = 0; segment < segmentCount; segment++) {
      for (int index = 0; index < 16; index++) {
        appendGroup(1, SEGMENT_BYTES / 16);
      }
      log.storeEntries();
    }
  }

  private static BinlogTransaction addAttributes(
      BinlogTransaction transaction, TransactionAttributes attributes) {
    return new BinlogTransaction(
        transaction.info().withAttributes(attributes), transaction.bytes());
  }

  private void reopenLog() throws IOException {
    long commandCount = log.counter.getCount();
    log.close();
    log = new TestLog(directory, SETTINGS);
    assertThat(log.counter.getCount()).isEqualTo(commandCount);
  }
}
