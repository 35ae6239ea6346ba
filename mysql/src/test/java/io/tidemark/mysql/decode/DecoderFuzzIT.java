package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mutates real binlog events and repairs their checksums. The decoder must return well-formed rows
 * or throw {@link BinlogFormatException}; any other exception fails the test.
 */
class DecoderFuzzIT extends RecordingTest {
  private static final int MUTATION_COUNT = 500;

  @ParameterizedTest
  @MethodSource("io.tidemark.mysql.decode.RandomSchemaIT#getSeeds")
  void rejectsOrDecodesMutatedEvents(long seed) throws Exception {
    RandomValues random = new RandomValues(seed);
    RandomTable table =
        new RandomTable(new TableName(RecordingSession.DATABASE, "t"), random.nextInt(3), random);
    byte[] events =
        session.recordEvents(
            RandomTable.SESSION_SQL,
            "SET binlog_row_value_options = PARTIAL_JSON",
            "SET binlog_transaction_compression = " + random.nextChance(8),
            table.getCreateSql(),
            seed % 4 == 0 ? RecordingSession.ADD_PADDING_SQL : "DO 0",
            table.nextInsert(8),
            table.nextWrite(),
            table.nextWrite(),
            table.nextAlter());
    int rejectedCount = 0;
    for (int index = 0; index < MUTATION_COUNT; index++) {
      byte[] mutated = mutateEvent(events, random);
      try (ChangeReader reader =
          seed % 2 == 0 ? session.openStreamedChanges(mutated) : session.openChanges(mutated)) {
        reader.readAll().forEach(DecoderFuzzIT::assertWellFormed);
      } catch (BinlogFormatException e) {
        rejectedCount++;
        assertFallbackReplacesChanges(mutated);
      }
    }
    assertThat(rejectedCount).isStrictlyBetween(0, MUTATION_COUNT);
  }

  private void assertFallbackReplacesChanges(byte[] events) throws Exception {
    Gtid gtid = new Gtid(new UUID(0, 1), 1);
    try (ChangeReader reader = session.openChanges(events).enableFallback(null, gtid);
        ChangeReader counter = session.openChanges(events).enableFallback(null, gtid)) {
      assertThat(reader.readAll())
          .hasSize(Math.toIntExact(counter.countChanges()))
          .anyMatch(change -> change.before() == null && change.after() == null);
    }
  }

  private static void assertWellFormed(Change change) {
    for (Row row : Arrays.asList(change.before(), change.after())) {
      if (row != null) {
        assertThat(row.getValues()).hasSize(change.schema().getColumnCount());
      }
    }
  }

  private static byte[] mutateEvent(byte[] original, RandomValues random) {
    byte[] bytes = original.clone();
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    List<Integer> eventOffsets = new ArrayList<>();
    for (int offset = 0;
        offset < bytes.length;
        offset += buffer.getInt(offset + BinlogEvent.LENGTH_OFFSET)) {
      eventOffsets.add(offset);
    }
    int offset = random.chooseFrom(eventOffsets);
    int checkedLength =
        buffer.getInt(offset + BinlogEvent.LENGTH_OFFSET) - BinlogEvent.CHECKSUM_BYTES;
    do {
      int index =
          offset
              + random.nextInt(random.nextChance(2) ? checkedLength : Math.min(checkedLength, 80));
      bytes[index] =
          random
              .chooseFrom(List.of(0, 0xFE, 0xFF, bytes[index] + 1, random.nextInt(256)))
              .byteValue();
    } while (random.nextChance(2));
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, checkedLength);
    buffer.putInt(offset + checkedLength, (int) checksum.getValue());
    return bytes;
  }
}
