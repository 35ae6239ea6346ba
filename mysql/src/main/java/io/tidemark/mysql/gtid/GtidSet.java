package io.tidemark.mysql.gtid;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A set of GTIDs, such as {@code gtid_executed}. Immutable. */
public final class GtidSet {
  /** The set without any GTID. */
  public static final GtidSet EMPTY = new GtidSet(new Source[0], new long[0][]);

  /** The first and last byte of the binary header hold this format number if tags are present. */
  private static final long TAGGED_FORMAT = 1;

  private static final long TAGGED_COUNT_MASK = (1L << 48) - 1;

  // Parallel arrays, sorted by source. No interval list is empty.
  private final Source[] sources;
  private final long[][] intervals;

  /** A UUID and tag, in the order in which MySQL prints them. */
  private record Source(UUID uuid, String tag) implements Comparable<Source> {
    @Override
    public int compareTo(Source other) {
      int order =
          Long.compareUnsigned(uuid.getMostSignificantBits(), other.uuid.getMostSignificantBits());
      if (order == 0) {
        order =
            Long.compareUnsigned(
                uuid.getLeastSignificantBits(), other.uuid.getLeastSignificantBits());
      }
      return order != 0 ? order : tag.compareTo(other.tag);
    }
  }

  private GtidSet(Source[] sources, long[][] intervals) {
    this.sources = sources;
    this.intervals = intervals;
  }

  /**
   * Parses MySQL's text form, for example {@code uuid:1-5:9:tag:1,uuid2:3}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  public static GtidSet parse(String text) {
    Map<Source, List<long[]>> pairs = new TreeMap<>();
    for (String element : text.split(",", -1)) {
      if (element.isBlank()) {
        continue;
      }
      String[] parts = element.split(":", -1);
      Source source = new Source(GtidSyntax.parseUuid(parts[0]), "");
      boolean hasInterval = false;
      for (int index = 1; index < parts.length; index++) {
        String part = parts[index].strip();
        hasInterval = !part.isEmpty() && Character.isDigit(part.charAt(0));
        if (hasInterval) {
          int dash = part.indexOf('-');
          long last = GtidSyntax.parseNumber(part.substring(dash + 1));
          long first = dash < 0 ? last : GtidSyntax.parseNumber(part.substring(0, dash));
          addPair(pairs, source, first, last + 1);
        } else {
          source = new Source(source.uuid(), GtidSyntax.parseTag(part));
        }
      }
      if (!hasInterval) {
        throw GtidSyntax.createError("GTID set element", element, "uuid[:tag]:first[-last]");
      }
    }
    return createFromPairs(pairs);
  }

  /**
   * Reads MySQL's binary form and advances {@code input} past it. The buffer's byte order is
   * irrelevant.
   *
   * @throws IllegalArgumentException if the bytes are malformed
   */
  public static GtidSet decode(ByteBuffer input) {
    ByteBuffer buffer = input.slice().order(ByteOrder.LITTLE_ENDIAN);
    Map<Source, List<long[]>> pairs = new TreeMap<>();
    try {
      long header = buffer.getLong();
      boolean isTagged = header >>> 56 == TAGGED_FORMAT;
      for (long count = isTagged ? (header >>> 8) & TAGGED_COUNT_MASK : header;
          count != 0;
          count--) {
        UUID uuid =
            new UUID(Long.reverseBytes(buffer.getLong()), Long.reverseBytes(buffer.getLong()));
        byte[] tag = new byte[isTagged ? Byte.toUnsignedInt(buffer.get()) >> 1 : 0];
        buffer.get(tag);
        Source source = new Source(uuid, new String(tag, StandardCharsets.US_ASCII));
        GtidSyntax.checkTag(source.tag());
        for (long intervalCount = buffer.getLong(); intervalCount != 0; intervalCount--) {
          addPair(pairs, source, buffer.getLong(), buffer.getLong());
        }
      }
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "Binary GTID set is truncated after " + buffer.limit() + " bytes", e);
    }
    input.position(input.position() + buffer.position());
    return createFromPairs(pairs);
  }

  /** Returns MySQL's binary form, as in {@code COM_BINLOG_DUMP_GTID}. */
  public byte[] encode() {
    boolean isTagged = Arrays.stream(sources).anyMatch(source -> !source.tag().isEmpty());
    int size = Long.BYTES;
    for (int index = 0; index < sources.length; index++) {
      size += (3 + intervals[index].length) * Long.BYTES;
      size += isTagged ? 1 + sources[index].tag().length() : 0;
    }
    ByteBuffer buffer = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    long count = sources.length;
    buffer.putLong(isTagged ? (TAGGED_FORMAT << 56) | (count << 8) | TAGGED_FORMAT : count);
    for (int index = 0; index < sources.length; index++) {
      Source source = sources[index];
      buffer.putLong(Long.reverseBytes(source.uuid().getMostSignificantBits()));
      buffer.putLong(Long.reverseBytes(source.uuid().getLeastSignificantBits()));
      if (isTagged) {
        buffer.put((byte) (source.tag().length() << 1));
        buffer.put(source.tag().getBytes(StandardCharsets.US_ASCII));
      }
      buffer.putLong(intervals[index].length / 2);
      for (long bound : intervals[index]) {
        buffer.putLong(bound);
      }
    }
    return buffer.array();
  }

  /** Returns whether the set has no GTID. */
  public boolean isEmpty() {
    return sources.length == 0;
  }

  /** Returns the number of GTIDs, or {@link Long#MAX_VALUE} if it is larger. */
  public long countGtids() {
    long total = 0;
    for (long[] bounds : intervals) {
      total += Math.min(Intervals.countNumbers(bounds), Long.MAX_VALUE - total);
    }
    return total;
  }

  /** Returns whether {@code gtid} is in this set. */
  public boolean contains(Gtid gtid) {
    int index = Arrays.binarySearch(sources, new Source(gtid.uuid(), gtid.tag()));
    return index >= 0 && Intervals.contains(intervals[index], gtid.number());
  }

  /** Returns whether {@code other} is a subset of this set. */
  public boolean containsAll(GtidSet other) {
    return other.subtract(this).isEmpty();
  }

  /** Returns this set plus {@code gtid}. Cheap enough to call for each transaction. */
  public GtidSet with(Gtid gtid) {
    Source source = new Source(gtid.uuid(), gtid.tag());
    long[] added = {gtid.number(), gtid.number() + 1};
    int index = Arrays.binarySearch(sources, source);
    if (index < 0) {
      return union(new GtidSet(new Source[] {source}, new long[][] {added}));
    }
    long[][] updated = intervals.clone();
    updated[index] = Intervals.union(intervals[index], added);
    return new GtidSet(sources, updated);
  }

  /** Returns whether the set has a GTID of the server {@code uuid}. */
  public boolean containsUuid(UUID uuid) {
    return Arrays.stream(sources).anyMatch(source -> source.uuid.equals(uuid));
  }

  /** Returns the GTIDs whose UUID {@code predicate} accepts. */
  public GtidSet filterByUuid(Predicate<UUID> predicate) {
    int[] indexes =
        IntStream.range(0, sources.length)
            .filter(index -> predicate.test(sources[index].uuid))
            .toArray();
    return new GtidSet(
        Arrays.stream(indexes).mapToObj(index -> sources[index]).toArray(Source[]::new),
        Arrays.stream(indexes).mapToObj(index -> intervals[index]).toArray(long[][]::new));
  }

  /** Returns the GTIDs that are in this set or in {@code other}. */
  public GtidSet union(GtidSet other) {
    SortedMap<Source, long[]> merged = new TreeMap<>();
    for (GtidSet set : List.of(this, other)) {
      for (int index = 0; index < set.sources.length; index++) {
        merged.merge(set.sources[index], set.intervals[index], Intervals::union);
      }
    }
    return create(merged);
  }

  /** Returns the GTIDs that are in this set and not in {@code other}. */
  public GtidSet subtract(GtidSet other) {
    SortedMap<Source, long[]> remaining = new TreeMap<>();
    for (int index = 0; index < sources.length; index++) {
      int otherIndex = Arrays.binarySearch(other.sources, sources[index]);
      long[] bounds =
          otherIndex < 0
              ? intervals[index]
              : Intervals.subtract(intervals[index], other.intervals[otherIndex]);
      if (bounds.length > 0) {
        remaining.put(sources[index], bounds);
      }
    }
    return create(remaining);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GtidSet set
        && Arrays.equals(sources, set.sources)
        && Arrays.deepEquals(intervals, set.intervals);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(sources) + Arrays.deepHashCode(intervals);
  }

  /** Returns MySQL's text form without line breaks. It needs no escaping in an SQL literal. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < sources.length; index++) {
      Source source = sources[index];
      if (index == 0 || !source.uuid().equals(sources[index - 1].uuid())) {
        text.append(index == 0 ? "" : ",").append(source.uuid());
      }
      if (!source.tag().isEmpty()) {
        text.append(':').append(source.tag());
      }
      long[] bounds = intervals[index];
      for (int boundIndex = 0; boundIndex < bounds.length; boundIndex += 2) {
        text.append(':').append(bounds[boundIndex]);
        if (bounds[boundIndex + 1] - 1 > bounds[boundIndex]) {
          text.append('-').append(bounds[boundIndex + 1] - 1);
        }
      }
    }
    return text.toString();
  }

  private static void addPair(
      Map<Source, List<long[]>> pairs, Source source, long start, long end) {
    if (start < 1 || end <= start) {
      throw GtidSyntax.createError("GTID interval", start + "-" + (end - 1), "1 <= first <= last");
    }
    pairs.computeIfAbsent(source, key -> new ArrayList<>()).add(new long[] {start, end});
  }

  private static GtidSet createFromPairs(Map<Source, List<long[]>> pairs) {
    SortedMap<Source, long[]> normalized = new TreeMap<>();
    pairs.forEach((source, list) -> normalized.put(source, Intervals.normalize(list)));
    return create(normalized);
  }

  private static GtidSet create(SortedMap<Source, long[]> map) {
    return map.isEmpty()
        ? EMPTY
        : new GtidSet(map.keySet().toArray(new Source[0]), map.values().toArray(new long[0][]));
  }
}
