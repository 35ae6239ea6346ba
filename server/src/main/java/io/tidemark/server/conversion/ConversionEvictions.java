package io.tidemark.server.conversion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * For each table, the position of the last conversion that a {@link ConversionSummary} has evicted.
 * Every checkpoint holds an instance, so tables are stored as hashes of their names. Immutable.
 */
public final class ConversionEvictions {
  static final ConversionEvictions NONE = new ConversionEvictions(0, new long[0], new long[0]);
  public static final int MAX_TABLE_COUNT = 16_384;

  /** An upper bound of the positions of the tables beyond {@link #MAX_TABLE_COUNT}. */
  private final long overflowPosition;

  private final long[] tableHashes;

  /** Ascending, and parallel to {@link #tableHashes}. */
  private final long[] positions;

  private ConversionEvictions(long overflowPosition, long[] tableHashes, long[] positions) {
    this.overflowPosition = overflowPosition;
    this.tableHashes = tableHashes;
    this.positions = positions;
  }

  /** Returns whether a conversion of {@code table} after {@code position} may be evicted. */
  boolean hasEvictionAfter(TableName table, long position) {
    long tableHash = computeHash(table);
    for (int index = positions.length - 1; index >= 0 && positions[index] > position; index--) {
      if (tableHashes[index] == tableHash) {
        return true;
      }
    }
    return overflowPosition > position;
  }

  /** Returns these evictions followed by {@code entries}, which are in log order. */
  ConversionEvictions extendBy(List<LoggedConversion> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Map<Long, Long> positionsByHash = new LinkedHashMap<>();
    for (int index = 0; index < positions.length; index++) {
      positionsByHash.put(tableHashes[index], positions[index]);
    }
    for (LoggedConversion entry : entries) {
      if (entry.conversion().effect() != Effect.NAME_REASSIGNED) {
        long tableHash = computeHash(entry.conversion().table());
        positionsByHash.remove(tableHash);
        positionsByHash.put(tableHash, entry.position());
      }
    }
    long[] allPositions = positionsByHash.values().stream().mapToLong(Long::longValue).toArray();
    int overflowCount = Math.max(0, allPositions.length - MAX_TABLE_COUNT);
    return new ConversionEvictions(
        overflowCount == 0 ? overflowPosition : allPositions[overflowCount - 1],
        positionsByHash.keySet().stream().skip(overflowCount).mapToLong(Long::longValue).toArray(),
        Arrays.copyOfRange(allPositions, overflowCount, allPositions.length));
  }

  void writeTo(ByteBuf output) {
    output.writeLong(overflowPosition).writeInt(positions.length);
    for (int index = 0; index < positions.length; index++) {
      output.writeLong(tableHashes[index]).writeLong(positions[index]);
    }
  }

  static ConversionEvictions readFrom(ByteBuf input) {
    long overflowPosition = input.readLong();
    long[] tableHashes = new long[input.readInt()];
    long[] positions = new long[tableHashes.length];
    for (int index = 0; index < positions.length; index++) {
      tableHashes[index] = input.readLong();
      positions[index] = input.readLong();
    }
    return new ConversionEvictions(overflowPosition, tableHashes, positions);
  }

  static long computeHash(TableName table) {
    return UUID.nameUUIDFromBytes(table.toSql().getBytes(UTF_8)).getLeastSignificantBits();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ConversionEvictions evictions
        && overflowPosition == evictions.overflowPosition
        && Arrays.equals(tableHashes, evictions.tableHashes)
        && Arrays.equals(positions, evictions.positions);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(positions);
  }
}
