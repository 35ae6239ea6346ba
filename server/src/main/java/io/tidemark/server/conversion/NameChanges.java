package io.tidemark.server.conversion;

import io.netty.buffer.ByteBuf;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For each table name, the last two statements that removed its table or gave it the rows of
 * another. A summary's entries omit removals and can be evicted, so they cannot prove that a name
 * has kept its table. Immutable.
 *
 * @param unknownPosition any name can have changed at any position through this one
 * @param changes one per name, in log order
 */
public record NameChanges(long unknownPosition, List<Change> changes) {
  static final NameChanges NONE = createUnknown(0);
  static final int MAX_NAME_COUNT = 16_384;

  /** Stands for the names of a statement whose conversions are unknown. */
  private static final long ALL_NAMES_HASH = 0;

  /** The positions of a name's last change and of the one before, which is 0 if there is none. */
  public record Change(long nameHash, long position, long previousPosition) {}

  public static NameChanges createUnknown(long lastPosition) {
    return new NameChanges(lastPosition, List.of());
  }

  /**
   * Returns whether the name {@code table} can have changed after {@code afterPosition} and through
   * {@code lastPosition}.
   */
  public boolean mayHaveChange(TableName table, long afterPosition, long lastPosition) {
    if (mayHaveUnknownChange(afterPosition, lastPosition)) {
      return true;
    }
    return hasChangeAfter(afterPosition)
        && (hasChange(ConversionEvictions.computeHash(table), afterPosition, lastPosition)
            || hasChange(
                ConversionEvictions.computeHash(new TableName(table.database(), "")),
                afterPosition,
                lastPosition));
  }

  /** Like {@link #mayHaveChange}, for the changes whose names are not known. */
  public boolean mayHaveUnknownChange(long afterPosition, long lastPosition) {
    return afterPosition < lastPosition
        && (unknownPosition > afterPosition
            || hasChange(ALL_NAMES_HASH, afterPosition, lastPosition));
  }

  /** Returns these changes with the DDL at {@code position}, whose conversions can be unknown. */
  NameChanges extendBy(long position, @Nullable List<ColumnConversion> conversions) {
    List<Long> hashes =
        conversions == null
            ? List.of(ALL_NAMES_HASH)
            : conversions.stream()
                .filter(next -> next.effect() == Effect.TABLE_REMOVED || next.source() != null)
                .map(ColumnConversion::table)
                .distinct()
                .map(ConversionEvictions::computeHash)
                .toList();
    if (hashes.isEmpty()) {
      return this;
    }
    Map<Long, Change> changesByHash = new LinkedHashMap<>();
    changes.forEach(change -> changesByHash.put(change.nameHash, change));
    for (long hash : hashes) {
      Change previous = changesByHash.remove(hash);
      changesByHash.put(hash, new Change(hash, position, previous == null ? 0 : previous.position));
    }
    List<Change> all = List.copyOf(changesByHash.values());
    int overflowCount = Math.max(0, all.size() - MAX_NAME_COUNT);
    return new NameChanges(
        overflowCount == 0 ? unknownPosition : all.get(overflowCount - 1).position,
        List.copyOf(all.subList(overflowCount, all.size())));
  }

  public void writeTo(ByteBuf output) {
    output.writeLong(unknownPosition).writeInt(changes.size());
    for (Change change : changes) {
      output.writeLong(change.nameHash).writeLong(change.position);
      output.writeLong(change.previousPosition);
    }
  }

  /** Decodes an instance whose changes are those in {@code interned}. */
  public static NameChanges readFrom(ByteBuf input, Map<Change, Change> interned) {
    long unknownPosition = input.readLong();
    List<Change> changes = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      var change = new Change(input.readLong(), input.readLong(), input.readLong());
      changes.add(interned.computeIfAbsent(change, key -> key));
    }
    return new NameChanges(unknownPosition, List.copyOf(changes));
  }

  private boolean hasChangeAfter(long position) {
    return !changes.isEmpty() && changes.get(changes.size() - 1).position > position;
  }

  private boolean hasChange(long nameHash, long afterPosition, long lastPosition) {
    for (int index = changes.size() - 1;
        index >= 0 && changes.get(index).position > afterPosition;
        index--) {
      Change change = changes.get(index);
      if (change.nameHash == nameHash) {
        return afterPosition < lastPosition
            && (change.position <= lastPosition || change.previousPosition > afterPosition);
      }
    }
    return false;
  }
}
