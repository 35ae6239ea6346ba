package io.tidemark.protocol.wire;

import static io.tidemark.protocol.wire.RandomEvents.SCHEMAS;
import static io.tidemark.protocol.wire.RandomEvents.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Tests the READ_BATCH and RESULT_BATCH frames. */
class ReadBatchTest {
  private static final Row ROW = Row.of(SCHEMAS.get(0), 1, "note", 2, null);

  private record Read(
      int id,
      Token token,
      int timeoutMs,
      int tableId,
      List<Key> keys,
      List<HeldRow.Version> held) {}

  @Property(seed = "1", tries = 300)
  void readsRoundTrip(@ForAll Random random) {
    List<Read> reads = createReads(random);

    assertThat(
            splitFrames(encodeReads(reads)).stream().flatMap(frame -> decodeReads(frame).stream()))
        .containsExactlyElementsOf(reads);
  }

  @Property(seed = "2", tries = 300)
  void resultsRoundTripAlsoIfOthersAreSkipped(@ForAll Random random) {
    Map<Integer, List<HeldRow>> heldRowsById = new HashMap<>();
    Map<Integer, ReadResult> expected = new LinkedHashMap<>();
    ByteBuf output = encodeResults(random, heldRowsById, expected);
    heldRowsById.keySet().removeIf(id -> random.nextInt(4) == 0);
    expected.keySet().retainAll(heldRowsById.keySet());

    Map<Integer, ReadResult> actual = new LinkedHashMap<>();
    splitFrames(output).forEach(frame -> actual.putAll(decodeResults(frame, heldRowsById)));

    assertThat(actual).containsExactlyEntriesOf(expected);
  }

  @Example
  void corruptFramesDecodeOrFailWithProtocolError() {
    Random random = new Random(3);
    Map<Byte, Integer> rejectedCountsByType = new HashMap<>();
    for (int round = 0; round < 500; round++) {
      Map<Integer, List<HeldRow>> heldRowsById = new HashMap<>();
      List<byte[]> frames = splitFrames(encodeReads(createReads(random)));
      frames.addAll(splitFrames(encodeResults(random, heldRowsById, new HashMap<>())));
      for (byte[] frame : frames) {
        byte type = frame[Frames.TYPE_OFFSET];
        byte[] mutated = RandomEvents.mutateFrame(frame, random);
        try {
          int decodedCount =
              type == FrameType.READ_BATCH
                  ? decodeReads(mutated).size()
                  : decodeResults(mutated, heldRowsById).size();
          assertThat(decodedCount).isLessThan(mutated.length);
        } catch (TidemarkException e) {
          assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
          rejectedCountsByType.merge(type, 1, Integer::sum);
        }
      }
    }
    assertThat(rejectedCountsByType).containsKeys(FrameType.READ_BATCH, FrameType.RESULT_BATCH);
  }

  @Example
  void furtherReadBackTakesNineBytesAndItsUnchangedResultOne() {
    var reads = new ReadBatchWriter();
    var results = new ResultBatchWriter();
    ByteBuf readOutput = Unpooled.buffer();
    ByteBuf resultOutput = Unpooled.buffer();
    for (int id = 1; id <= 2; id++) {
      readOutput.readerIndex(readOutput.writerIndex());
      resultOutput.readerIndex(resultOutput.writerIndex());
      var held = new HeldRow(ROW, new HeldRow.Version(-1, 1_000_000 + id, 0));
      Token token = Token.endOf(1, 0, held.version().position());
      reads.writeRead(readOutput, id, token, 700, 3, List.of(Key.of(200_000)), List.of(held));
      results.writeUnchangedResult(resultOutput, id, 1_000_002, true);
    }

    assertThat(readOutput.readableBytes()).isEqualTo(9);
    assertThat(resultOutput.readableBytes()).isEqualTo(1);
  }

  @Example
  void readIsAReadFrameIfItsVersionsWouldExceedTheFrameLimit() {
    List<Key> keys = Collections.nCopies(65_000, Key.of("twelve bytes"));
    ReadRequestCodec.checkKeys(keys);
    var versions = Collections.nCopies(keys.size(), new HeldRow.Version(1, 2, 3));
    Read small = new Read(1, TOKEN, 0, 0, List.of(), List.of());

    List<byte[]> frames =
        splitFrames(encodeReads(List.of(small, new Read(2, TOKEN, 0, 0, keys, versions))));

    assertThat(frames).hasSize(2);
    assertThat(decodeReads(frames.get(0))).containsExactly(small);
    assertThat(ReadRequestCodec.findFrame(frames.get(1), 0, Frames.MAX_REQUEST_BYTES)).isPositive();
    assertThat(ReadRequestCodec.getKeyCount(frames.get(1), 0)).isEqualTo(keys.size());
  }

  @Example
  void frameWithAReadBeyondTheTargetSizeIsMalformed() {
    byte[] frame =
        ByteBufUtil.getBytes(encodeReads(List.of(new Read(1, TOKEN, 0, 0, List.of(), List.of()))));

    assertThatThrownBy(() -> decodeReads(Arrays.copyOf(frame, frame.length + 3_000)))
        .hasMessageContaining("a read starts at offset");
  }

  @Example
  void unchangedResultNeedsAHeldRowWithItsSchema() {
    ByteBuf output = Unpooled.buffer();
    var writer = new ResultBatchWriter();
    writer.beginResult(output, 1, 9, SCHEMAS.get(1).getFingerprint(), true, 1);
    ResultBatchWriter.writeUnchangedRow(output);
    writer.endResult(output);
    byte[] frame = ByteBufUtil.getBytes(output);

    for (List<HeldRow> heldRows : List.of(List.<HeldRow>of(), List.of(new HeldRow(ROW, null)))) {
      assertThatThrownBy(() -> decodeResults(frame, Map.of(1, heldRows)))
          .hasMessageContaining("is unchanged, but is not held");
    }
  }

  private static List<Read> createReads(Random random) {
    List<Read> reads = new ArrayList<>();
    int id = random.nextInt();
    for (int count = random.nextInt(300); count > 0; count--) {
      id += random.nextInt(100) == 0 ? random.nextInt() : 1;
      int variant = random.nextInt(200);
      Token token =
          Token.endOf(
              variant == 0 ? -1 : 1, variant == 1 ? 65_535 : 0, RandomEvents.createNumber(random));
      List<Key> keys = random.longs(random.nextInt(4)).mapToObj(Key::of).toList();
      long fingerprint = random.nextInt(3) - 1;
      List<HeldRow.Version> versions = new ArrayList<>();
      while (versions.size() < keys.size()) {
        long position = RandomEvents.createNumber(random);
        versions.add(
            random.nextBoolean()
                ? null
                : new HeldRow.Version(fingerprint, position, random.nextInt(70_000)));
      }
      reads.add(
          new Read(id, token, random.nextInt(3) * 700 - 700, random.nextInt(3), keys, versions));
    }
    return reads;
  }

  private static ByteBuf encodeReads(List<Read> reads) {
    ByteBuf output = Unpooled.buffer();
    var writer = new ReadBatchWriter();
    for (Read read : reads) {
      List<HeldRow> heldRows =
          read.held().stream().map(held -> held == null ? null : new HeldRow(ROW, held)).toList();
      writer.writeRead(
          output, read.id(), read.token(), read.timeoutMs(), read.tableId(), read.keys(), heldRows);
    }
    return output;
  }

  private static List<Read> decodeReads(byte[] frame) {
    List<Read> reads = new ArrayList<>();
    var reader = new ReadBatchReader();
    reader.openFrame(frame, frame.length);
    while (reader.nextRead()) {
      List<Key> keys = new ArrayList<>();
      List<HeldRow.Version> versions = new ArrayList<>();
      while (keys.size() < reader.getKeyCount()) {
        reader.nextKey();
        keys.add(Key.wrap(frame, reader.getKeyOffset(), reader.getKeyLength()));
        versions.add(
            reader.getHeldPosition() == ReadBatchReader.NOT_HELD
                ? null
                : new HeldRow.Version(
                    reader.getHeldFingerprint(),
                    reader.getHeldPosition(),
                    reader.getHeldEventIndex()));
      }
      Token token = Token.endOf(reader.getHistoryId(), reader.getShard(), reader.getPosition());
      reads.add(
          new Read(
              reader.getId(), token, reader.getTimeoutMs(), reader.getTableId(), keys, versions));
    }
    return reads;
  }

  /** Encodes random results, and adds them and their held rows to the maps. */
  private static ByteBuf encodeResults(
      Random random, Map<Integer, List<HeldRow>> heldRowsById, Map<Integer, ReadResult> results) {
    ByteBuf output = Unpooled.buffer();
    var writer = new ResultBatchWriter();
    int id = random.nextInt();
    for (int count = random.nextInt(40); count > 0; count--) {
      id += random.nextInt(10) == 0 ? random.nextInt() : 1;
      long position = random.nextBoolean() ? 9 : RandomEvents.createNumber(random);
      boolean isCacheable = random.nextBoolean();
      TableSchema schema = SCHEMAS.get(random.nextInt(2));
      List<Row> rows = new ArrayList<>();
      List<HeldRow> heldRows = new ArrayList<>();
      for (int rowCount = random.nextInt(3); rowCount > 0; rowCount--) {
        Row row = random.nextInt(4) == 0 ? null : RandomEvents.createRow(random, schema);
        rows.add(row);
        heldRows.add(row != null && random.nextBoolean() ? new HeldRow(row, null) : null);
      }
      Token token = Token.endOf(TOKEN.historyId(), TOKEN.shard(), position);
      results.put(id, new ReadResult(rows, schema, token, "node", isCacheable));
      heldRowsById.put(id, heldRows);
      writeResult(writer, output, id, results.get(id), heldRows);
    }
    return output;
  }

  private static void writeResult(
      ResultBatchWriter writer, ByteBuf output, int id, ReadResult result, List<HeldRow> heldRows) {
    long position = result.token().position();
    if (heldRows.size() == 1 && heldRows.get(0) != null) {
      writer.writeUnchangedResult(output, id, position, result.cacheable());
      return;
    }
    writer.beginResult(
        output,
        id,
        position,
        result.schema().getFingerprint(),
        result.cacheable(),
        heldRows.size());
    for (int index = 0; index < heldRows.size(); index++) {
      Row row = result.rows().get(index);
      if (heldRows.get(index) != null) {
        ResultBatchWriter.writeUnchangedRow(output);
      } else if (row == null) {
        ResultBatchWriter.writeRow(output, null, 0, 0);
      } else {
        ResultBatchWriter.writeRow(output, row.getArray(), row.getOffset(), row.getLength());
      }
    }
    writer.endResult(output);
  }

  /** Decodes the results whose ids are in {@code heldRowsById}. */
  private static Map<Integer, ReadResult> decodeResults(
      byte[] frame, Map<Integer, List<HeldRow>> heldRowsById) {
    Map<Integer, ReadResult> results = new LinkedHashMap<>();
    var reader = new ResultBatchReader(Unpooled.wrappedBuffer(frame));
    while (reader.nextResult()) {
      List<HeldRow> heldRows = heldRowsById.get(reader.getId());
      if (heldRows != null) {
        results.put(
            reader.getId(), reader.readResult(RandomEvents.SCHEMA_LOOKUP, TOKEN, "node", heldRows));
      }
    }
    return results;
  }

  private static List<byte[]> splitFrames(ByteBuf input) {
    List<byte[]> frames = new ArrayList<>();
    while (input.isReadable()) {
      int frameBytes = Frames.getFrameBytes(input, input.readerIndex(), Frames.MAX_REQUEST_BYTES);
      frames.add(ByteBufUtil.getBytes(input.readSlice(frameBytes)));
    }
    return frames;
  }
}
