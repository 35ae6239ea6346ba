package io.tidemark.server.conversion;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The column conversions in a prefix of the log. Checkpoints store it, so they remain after
 * retention has deleted their statements. Immutable.
 */
public final class ConversionSummary {
  /** The summary of a prefix without DDL. */
  public static final ConversionSummary EMPTY = createUnknown(0);

  public static final int MAX_ENTRY_COUNT = 4_096;

  /** A conversion by the statement at {@code position}. */
  public record LoggedConversion(long position, ColumnConversion conversion) {}

  private final ConversionEvictions evictions;
  private final NameChanges nameChanges;

  /** An upper bound of the positions of all conversions that {@link #entries} lacks. */
  private final long omittedPosition;

  private final List<LoggedConversion> entries;
  private final Map<TableName, List<LoggedConversion>> entriesByTable = new HashMap<>();

  private ConversionSummary(
      ConversionEvictions evictions,
      NameChanges nameChanges,
      long omittedPosition,
      List<LoggedConversion> entries) {
    this.nameChanges = nameChanges;
    this.evictions = evictions;
    this.omittedPosition = omittedPosition;
    this.entries = List.copyOf(entries);
    for (LoggedConversion entry : entries) {
      entriesByTable
          .computeIfAbsent(entry.conversion.table(), table -> new ArrayList<>())
          .add(entry);
    }
  }

  /** Returns the summary of unknown transactions through {@code lastPosition}. */
  public static ConversionSummary createUnknown(long lastPosition) {
    return new ConversionSummary(
        ConversionEvictions.NONE, NameChanges.createUnknown(lastPosition), lastPosition, List.of());
  }

  /** Returns the conversions of all tables in log order. */
  public List<LoggedConversion> getEntries() {
    return entries;
  }

  public NameChanges getNameChanges() {
    return nameChanges;
  }

  public ConversionSummary withNameChanges(NameChanges changes) {
    return new ConversionSummary(evictions, changes, omittedPosition, entries);
  }

  /** Returns an upper bound of the positions of all conversions that the size limit has evicted. */
  public long getEvictedPosition() {
    return entries.size() < MAX_ENTRY_COUNT ? 0 : entries.get(0).position;
  }

  /** Returns whether {@link #listConversions} omits nothing after {@code position}. */
  public boolean isCompleteAfter(long position) {
    return omittedPosition <= position;
  }

  /**
   * Returns whether the size limit may have evicted a conversion of {@code table} after {@code
   * position}.
   */
  public boolean hasEvictionAfter(TableName table, long position) {
    return evictions.hasEvictionAfter(table, position);
  }

  /**
   * Returns the conversions of {@code table} after {@code afterPosition} and through {@code
   * lastPosition}.
   */
  public List<ColumnConversion> listConversions(
      TableName table, long afterPosition, long lastPosition) {
    return listEntries(table, afterPosition, lastPosition).stream()
        .map(LoggedConversion::conversion)
        .toList();
  }

  /** Like {@link #listConversions}, with the positions. */
  public List<LoggedConversion> listEntries(
      TableName table, long afterPosition, long lastPosition) {
    List<LoggedConversion> tableEntries = entriesByTable.get(table);
    return tableEntries == null
            || tableEntries.get(tableEntries.size() - 1).position <= afterPosition
        ? List.of()
        : tableEntries.stream()
            .filter(entry -> entry.position > afterPosition && entry.position <= lastPosition)
            .toList();
  }

  /** Returns this summary with the DDL at {@code position}, whose conversions can be unknown. */
  public ConversionSummary extendBy(long position, @Nullable List<ColumnConversion> conversions) {
    if (conversions == null) {
      return new ConversionSummary(
          evictions, nameChanges.extendBy(position, null), position, entries);
    }
    if (conversions.isEmpty()) {
      return this;
    }
    // Dropped scratch tables would evict everything else, and their rows are truly absent.
    List<LoggedConversion> extended = new ArrayList<>(entries);
    conversions.stream()
        .filter(conversion -> conversion.effect() != Effect.TABLE_REMOVED)
        .forEach(conversion -> extended.add(new LoggedConversion(position, conversion)));
    int evictedCount = Math.max(0, extended.size() - MAX_ENTRY_COUNT);
    long evictedPosition = evictedCount == 0 ? 0 : extended.get(evictedCount - 1).position;
    return new ConversionSummary(
        evictions.extendBy(extended.subList(0, evictedCount)),
        nameChanges.extendBy(position, conversions),
        extended.size() == entries.size() + conversions.size()
            ? Math.max(omittedPosition, evictedPosition)
            : position,
        extended.subList(evictedCount, extended.size()));
  }

  /** Returns this summary, incomplete wherever {@code other} is, and with its name changes. */
  public ConversionSummary withOmissionsOf(ConversionSummary other) {
    return new ConversionSummary(
        evictions, other.nameChanges, Math.max(omittedPosition, other.omittedPosition), entries);
  }

  /** Omits the name changes, which a checkpoint stores after the fields of earlier releases. */
  public void writeTo(ByteBuf output) {
    evictions.writeTo(output);
    output.writeLong(omittedPosition);
    byte[] encoded =
        ColumnConversion.encodeList(entries.stream().map(LoggedConversion::conversion).toList());
    output.writeInt(encoded.length).writeBytes(encoded);
    entries.forEach(entry -> output.writeLong(entry.position));
  }

  /** Decodes a summary whose conversions are the instances in {@code interned}. */
  public static ConversionSummary readFrom(
      ByteBuf input, Map<ColumnConversion, ColumnConversion> interned) {
    ConversionEvictions evictions = ConversionEvictions.readFrom(input);
    long omittedPosition = input.readLong();
    List<LoggedConversion> entries = new ArrayList<>();
    byte[] encoded = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
    for (ColumnConversion conversion : ColumnConversion.decodeList(encoded)) {
      entries.add(
          new LoggedConversion(input.readLong(), interned.computeIfAbsent(conversion, key -> key)));
    }
    return new ConversionSummary(evictions, NameChanges.NONE, omittedPosition, entries);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ConversionSummary summary
        && evictions.equals(summary.evictions)
        && nameChanges.equals(summary.nameChanges)
        && omittedPosition == summary.omittedPosition
        && entries.equals(summary.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }
}
