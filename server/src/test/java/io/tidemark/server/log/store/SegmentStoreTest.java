package io.tidemark.server.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreTest {
  private static final int SEGMENT_BYTES = 150_000;

  /** The expected entries, from index 1 on. */
  private final List<StoredEntry> expected = new ArrayList<>();

  private Path directory;
  private SegmentStore store;
  private long term = 1;

  static LongStream getSeeds() {
    return LongStream.range(0, 25);
  }

  @BeforeEach
  void openStore(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    store = SegmentStore.open(directory, SEGMENT_BYTES, 0);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void behavesLikeListOfEntries(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 25; step++) {
      long index = random.nextLong(store.getFirstIndex() - 1, expected.size() + 1L);
      switch (random.nextInt(8)) {
        case 0 -> reopenStore();
        case 1 -> store.prepareSpareSegment();
        case 2 -> {
          store.truncatePrefix(index + 1);
          assertThat(store.getFirstIndex()).isLessThanOrEqualTo(index + 1);
        }
        case 3 -> {
          store.truncateSuffix(index);
          dropExpectedAfter(index);
        }
        case 4 -> appendEntries(2, random.nextInt(3 * SEGMENT_BYTES));
        default -> appendEntries(random.nextInt(1, 40), random.nextInt(6000));
      }
      verifyEntries();
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsIntactPrefixOfDamagedFiles(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    appendEntries(100, 5000);
    List<Long> firstIndexes = LogFiles.listFileNumbers(directory, Segment.SUFFIX);
    int damagedNumber = random.nextInt(firstIndexes.size() - 1);
    Path file = TestFiles.listSegments(directory).get(damagedNumber);
    long offset = random.nextInt(random.nextBoolean() ? 60 : 140_000);
    switch (random.nextInt(3)) {
      case 0 -> TestFiles.invertByte(file, offset);
      case 1 -> Files.delete(TestFiles.listSegments(directory).get(damagedNumber + 1));
      default -> {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
          content.setLength(offset);
        }
      }
    }

    reopenStore();
    long intactCount =
        Math.max(0, offset - Segment.HEADER_BYTES) / (5000 + RecordCodec.HEADER_BYTES);
    assertThat(store.getLastId().index())
        .isBetween(firstIndexes.get(damagedNumber) - 1 + intactCount, 99L);
    dropExpectedAfter(store.getLastId().index());
    // A record of the same size must not make the intact records behind it reappear.
    appendEntries(1, 5000);
    reopenStore();
    verifyEntries();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void preallocatesEachSegmentInSmallSteps(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int segmentBytes = random.nextInt(1 << 20, 2 << 20);
    store.close();
    directory = Files.createDirectory(directory.resolve("large-segments"));
    store = SegmentStore.open(directory, segmentBytes, 0);
    Path spare = directory.resolve("spare");
    Files.write(spare, new byte[2 * segmentBytes]); // Left by a process with larger segments.

    while (TestFiles.listSegments(directory).size() < 4) {
      long previousBytes = spare.toFile().length();
      appendEntries(1, random.nextInt(50_000));
      store.extendSpareSegment();
      assertThat(spare.toFile().length() - previousBytes).isLessThanOrEqualTo(512 << 10);
    }
    assertThat(TestFiles.listSegments(directory))
        .allSatisfy(file -> assertThat(file).hasSize(segmentBytes));
    verifyEntries();
  }

  @Test
  void keepsWorkingAfterReaderIsInterrupted() throws IOException {
    appendEntries(3, 10);
    Thread.currentThread().interrupt();
    assertThat(store.readEntries(1)).hasSize(3);
    assertThat(Thread.interrupted()).isTrue();
    appendEntries(1, 10);
    verifyEntries();
  }

  @Test
  void refusesOtherFormatVersionWithoutDeletingIt() throws IOException {
    Path file = TestFiles.listSegments(directory).get(0);
    byte[] header = Segment.encodeHeader(EntryId.NONE);
    ByteBuffer.wrap(header)
        .putInt(8, 2)
        .putInt(0, LogFiles.computeChecksum(header, 4, header.length - 4));
    Files.write(file, header);

    assertThatThrownBy(this::reopenStore)
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("format version 2");
    assertThat(file).hasBinaryContent(header);
  }

  private void appendEntries(int count, int payloadBytes) throws IOException {
    int start = expected.size();
    for (int index = start + 1; index <= start + count; index++) {
      byte[] payload = new byte[payloadBytes];
      new SplittableRandom(term << 32 | index).nextBytes(payload);
      expected.add(new StoredEntry(term, index, payload));
    }
    store.appendEntries(expected.subList(start, expected.size()));
  }

  private void dropExpectedAfter(long index) {
    expected.subList((int) index, expected.size()).clear();
    term++;
  }

  private void reopenStore() throws IOException {
    store.close();
    store = SegmentStore.open(directory, SEGMENT_BYTES, 0);
  }

  private void verifyEntries() throws IOException {
    assertThat(store.getLastId())
        .isEqualTo(expected.isEmpty() ? EntryId.NONE : expected.get(expected.size() - 1).getId());
    int index = (int) store.getFirstIndex();
    while (index <= expected.size()) {
      List<StoredEntry> block = store.readEntries(index);
      assertThat(block).isNotEmpty();
      for (StoredEntry entry : block) {
        StoredEntry expectedEntry = expected.get(index++ - 1);
        assertThat(entry.getId()).isEqualTo(expectedEntry.getId());
        assertThat(Arrays.mismatch(entry.payload(), expectedEntry.payload())).isEqualTo(-1);
        assertThat(store.hasEntry(entry.getId())).isTrue();
        assertThat(store.hasEntry(new EntryId(entry.term() + 1, entry.index()))).isFalse();
      }
    }
    assertThat(store.readEntries(index)).isEmpty();
  }
}
