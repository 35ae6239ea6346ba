package io.tidemark.server.repair;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.DifferenceRecords;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request of the primary's node to a copy's {@link QuarantineSet}. It is sent as JSON, and its
 * response is the resulting {@link Marks}. Immutable.
 *
 * @param position the position of the comparison on which the request rests
 * @param keys the encoded keys of {@link Type#NARROW}
 * @param reason the reason of {@link Type#CLONE}
 */
record MarkRequest(
    Type type, List<TableName> tables, long position, List<byte[]> keys, String reason) {
  static final String SERVICE_NAME = "quarantine-marks";

  enum Type {
    READ,

    /** Quarantines the tables, in which a comparison has found a difference. */
    MARK,
    /** Discards cached rows, also on gateways, because another copy has a difference. */
    INVALIDATE,
    NARROW,
    RESUME_STRICT,
    LIFT,
    CLONE,
    /** See {@link DifferenceRecords#storeExemption}. */
    EXEMPT,
    /** Adds {@link QuarantineReason#UNDECIDED}. */
    MARK_UNDECIDED
  }

  /**
   * A {@link QuarantineMark} without its keys.
   *
   * @param firstPosition see {@link QuarantineSet#findFirstPosition}
   */
  record Mark(
      TableName table,
      Set<QuarantineReason> reasons,
      long position,
      boolean isNarrowed,
      boolean isStrict,
      @Nullable Long firstPosition) {
    /** See {@link QuarantineMark#isPrecautionary}. */
    static boolean isPrecautionary(Mark mark) {
      return mark.reasons().equals(Set.of(QuarantineReason.IN_PLACE_REBUILD));
    }
  }

  /** The marks of one copy. A copy that awaits a clone needs no repair. */
  record Marks(List<Mark> marks, boolean awaitsClone) {}

  static MarkRequest of(Type type, Collection<TableName> tables, long position) {
    return new MarkRequest(type, List.copyOf(tables), position, List.of(), "");
  }

  Marks applyTo(QuarantineSet quarantine, DifferenceRecords differences) throws IOException {
    switch (type) {
      case READ -> {}
      case MARK -> markTables(quarantine);
      case MARK_UNDECIDED -> quarantine.markTables(tables, QuarantineReason.UNDECIDED, position);
      case INVALIDATE -> quarantine.invalidateCachedRows();
      case NARROW ->
          quarantine.narrowToKeys(
              tables.get(0), keys.stream().map(Key::wrap).collect(Collectors.toSet()), position);
      case RESUME_STRICT -> quarantine.resumeStrictApply(tables, position);
      case LIFT -> quarantine.liftMarks(tables, position);
      case CLONE -> quarantine.requestClone(reason);
      case EXEMPT -> differences.storeExemption(position);
    }
    QuarantineState state = quarantine.getState();
    List<Mark> marks = new ArrayList<>();
    state
        .marks()
        .forEach(
            (table, mark) ->
                marks.add(
                    new Mark(
                        table,
                        mark.reasons(),
                        mark.position(),
                        mark.keys() != null,
                        mark.isStrict(),
                        quarantine.findFirstPosition(table))));
    boolean coversAllTables =
        marks.removeIf(mark -> mark.table().equals(QuarantineState.ALL_TABLES));
    return new Marks(marks, coversAllTables || state.cloneReason() != null);
  }

  /** A mark of the whole table keeps its reason, if that explains the difference. */
  private void markTables(QuarantineSet quarantine) {
    List<TableName> addedTables = new ArrayList<>();
    for (TableName table : tables) {
      QuarantineMark mark = quarantine.findMark(table);
      if (mark == null || mark.keys() != null || mark.isPrecautionary()) {
        addedTables.add(table);
      }
    }
    quarantine.markTables(addedTables, QuarantineReason.COMPARISON, position);
  }
}
