package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.conversion.NameChanges;
import io.tidemark.server.log.store.EntryId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes checkpoints. All checkpoints that one instance decodes share their equal catalogs and
 * conversions. Not thread-safe.
 */
final class CheckpointCodec {
  private final Map<ByteBuffer, Catalog> catalogsByEncoding = new HashMap<>();
  private final Map<ColumnConversion, ColumnConversion> internedConversions = new HashMap<>();
  private final Map<NameChanges.Change, NameChanges.Change> internedChanges = new HashMap<>();

  static byte[] encodeCheckpoint(Checkpoint checkpoint) {
    LogState state = checkpoint.state();
    ByteBuf output = Unpooled.buffer();
    output.writeLong(checkpoint.creationTimeMillis());
    output.writeLong(state.lastId().term()).writeLong(state.getIndex());
    output.writeLong(state.nextSequence());
    FieldCodec.writeGenesis(output, Objects.requireNonNull(state.genesis()));
    FieldCodec.writeBytes(output, state.catalog().toByteArray());
    output.writeLong(state.getPosition());
    FieldCodec.writeGtidSet(output, state.prefix().gtidSet());
    output.writeLong(state.prefix().getMaxCommitTimeMicros());

    output.writeInt(state.prepared().size());
    for (TransactionLocation location : state.prepared().values()) {
      output.writeLong(location.position());
      FieldCodec.writeInfo(output, location.info());
      FieldCodec.writeBytes(output, location.catalog().toByteArray());
      output.writeLong(location.firstIndex()).writeInt(location.payloadOffset());
    }
    output.writeInt(checkpoint.snapshots().size());
    for (Map.Entry<String, byte[]> snapshot : checkpoint.snapshots().entrySet()) {
      FieldCodec.writeName(output, snapshot.getKey());
      FieldCodec.writeBytes(output, snapshot.getValue());
    }
    state.conversions().writeTo(output);
    state.prefix().commitTimes().writeSteps(output);
    state.conversions().getNameChanges().writeTo(output);
    return ByteBufUtil.getBytes(output);
  }

  Checkpoint decodeCheckpoint(ByteBuffer content) {
    ByteBuf input = Unpooled.wrappedBuffer(content);
    long creationTimeMillis = input.readLong();
    EntryId lastId = new EntryId(input.readLong(), input.readLong());
    long nextSequence = input.readLong();
    Genesis genesis = FieldCodec.readGenesis(input, this::decodeCatalog);
    Catalog catalog = decodeCatalog(FieldCodec.readBytes(input));
    long position = input.readLong();
    GtidSet gtidSet = FieldCodec.readGtidSet(input);
    long maxCommitTimeMicros = input.readLong();
    Map<String, TransactionLocation> prepared = readPrepared(input);
    Map<String, byte[]> snapshots = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      snapshots.put(FieldCodec.readName(input), FieldCodec.readBytes(input));
    }
    // A checkpoint of an earlier release ends here.
    ConversionSummary conversions =
        input.isReadable()
            ? ConversionSummary.readFrom(input, internedConversions)
            : ConversionSummary.createUnknown(position);
    var prefix =
        new PrefixSummary(position, gtidSet, CommitTimes.readSteps(input, maxCommitTimeMicros));
    conversions =
        conversions.withNameChanges(
            input.isReadable()
                ? NameChanges.readFrom(input, internedChanges)
                : NameChanges.createUnknown(position));
    LogState state =
        new LogState(lastId, nextSequence, genesis, catalog, prefix, 0, prepared, conversions);
    return new Checkpoint(state, creationTimeMillis, snapshots);
  }

  private Map<String, TransactionLocation> readPrepared(ByteBuf input) {
    Map<String, TransactionLocation> prepared = new HashMap<>();
    for (int count = input.readInt(); count > 0; count--) {
      TransactionLocation location =
          new TransactionLocation(
              input.readLong(),
              FieldCodec.readInfo(input),
              decodeCatalog(FieldCodec.readBytes(input)),
              input.readLong(),
              input.readInt());
      prepared.put(Objects.requireNonNull(location.info().xid()), location);
    }
    return Map.copyOf(prepared);
  }

  private Catalog decodeCatalog(byte[] bytes) {
    return catalogsByEncoding.computeIfAbsent(
        ByteBuffer.wrap(bytes), key -> Catalog.fromByteArray(bytes));
  }
}
