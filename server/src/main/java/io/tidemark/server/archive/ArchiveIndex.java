package io.tidemark.server.archive;

import io.tidemark.server.log.store.EntryId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which entries of an archived log's units survive its forks. Immutable.
 *
 * <p>A fork continues in a later term, so the surviving log ends at the highest entry id. Equal ids
 * have equal prefixes, so following the predecessors from there gives the rest. The order in which
 * the units were written does not matter: a deposed leader's overlap with its successor's.
 */
public final class ArchiveIndex {
  /**
   * The part of {@code unit} through {@code lastIndex}, which no fork has discarded. Immutable.
   *
   * @param unit entries, or the checkpoint of a gap
   */
  public record Span(Unit unit, long lastIndex) {
    EntryId getLastId() {
      return new EntryId(unit.lastId().term(), lastIndex);
    }
  }

  private final List<Unit> units;
  private final NavigableMap<Long, Span> spansByLastIndex = new TreeMap<>();

  ArchiveIndex(Collection<Unit> allUnits) {
    units = allUnits.stream().sorted(Comparator.comparing(Unit::lastId)).toList();
    NavigableMap<EntryId, List<Unit>> linksByLastId = new TreeMap<>();
    units.stream()
        .filter(unit -> !unit.isCheckpoint() || unit.isGap())
        .forEach(
            unit ->
                linksByLastId.computeIfAbsent(unit.lastId(), id -> new ArrayList<>()).add(unit));
    EntryId id = linksByLastId.isEmpty() ? null : linksByLastId.lastKey();
    while (id != null) {
      Unit link = findLink(linksByLastId, id);
      // After a missing unit, the next lower one can be of a discarded history with higher indexes.
      if (link != null
          && (spansByLastIndex.isEmpty()
              || id.index()
                  <= spansByLastIndex.firstEntry().getValue().unit().previousId().index())) {
        spansByLastIndex.put(id.index(), new Span(link, id.index()));
        id = link.previousId();
      } else {
        id = linksByLastId.lowerKey(id);
      }
    }
  }

  /** Returns all units, including discarded and redundant ones, ordered by their last entry. */
  public List<Unit> getUnits() {
    return units;
  }

  /** Returns the surviving log, oldest first. A unit can be missing between two spans. */
  public List<Span> getSpans() {
    return List.copyOf(spansByLastIndex.values());
  }

  /** Returns the last surviving entry, or {@link EntryId#NONE}. */
  public EntryId getLastId() {
    return units.isEmpty() ? EntryId.NONE : units.get(units.size() - 1).lastId();
  }

  /** Returns the checkpoints of the surviving log, oldest first. */
  public List<Unit> listCheckpoints() {
    return units.stream()
        .filter(unit -> unit.isCheckpoint() && isSurviving(unit.lastId()))
        .toList();
  }

  /** Returns the span with the entry after {@code id}, or null at the end, a gap or a lost unit. */
  public @Nullable Span findSpanAfter(EntryId id) {
    Span span = findEntrySpan(id.index() + 1);
    if (span == null) {
      return null;
    }
    EntryId previousId = span.unit().previousId();
    boolean isInside = previousId.index() < id.index() && span.getLastId().term() == id.term();
    return isInside || previousId.equals(id) ? span : null;
  }

  /** Returns the span that holds the entry at {@code index}, or null. */
  @Nullable Span findEntrySpan(long index) {
    Map.Entry<Long, Span> entry = spansByLastIndex.ceilingEntry(index);
    Unit unit = entry == null ? null : entry.getValue().unit();
    return entry == null
            || unit == null
            || unit.isCheckpoint()
            || unit.previousId().index() >= index
        ? null
        : entry.getValue();
  }

  /** Returns the spans that end after {@code index}, oldest first. */
  Collection<Span> listSpansAfter(long index) {
    return spansByLastIndex.tailMap(index, false).values();
  }

  /** Returns the id of the last surviving entry or gap checkpoint up to {@code index}. */
  EntryId findIdAtOrBefore(long index) {
    Span span = findEntrySpan(index);
    if (span != null) {
      return new EntryId(span.getLastId().term(), index);
    }
    Map.Entry<Long, Span> earlier = spansByLastIndex.floorEntry(index);
    return earlier == null ? EntryId.NONE : earlier.getValue().getLastId();
  }

  private boolean isSurviving(EntryId id) {
    return findIdAtOrBefore(id.index()).equals(id)
        || findSpanAfter(id) != null
        || id.equals(getLastId());
  }

  /** Returns a unit with the entry {@code id}, or else a gap's checkpoint at it. */
  private static @Nullable Unit findLink(
      NavigableMap<EntryId, List<Unit>> linksByLastId, EntryId id) {
    Unit gap = null;
    for (List<Unit> links :
        linksByLastId.subMap(id, true, new EntryId(id.term(), Long.MAX_VALUE), true).values()) {
      for (Unit unit : links) {
        if (unit.previousId().index() >= id.index()) {
          continue;
        }
        if (!unit.isCheckpoint()) {
          return unit;
        }
        gap = unit.lastId().equals(id) ? unit : gap;
      }
    }
    return gap;
  }
}
