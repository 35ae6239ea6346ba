package io.tidemark.server.quarantine;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of this node's MySQL that may differ from the primary's. A replica answers no read of
 * them from MySQL. The marks belong to the data directory: each change is stored before it takes
 * effect, and a clone receives its donor's. Thread-safe. Queries take no lock; a change can block
 * on an fsync, and throws {@link UncheckedIOException} if that fails.
 */
public final class QuarantineSet {
  /** Stores the result of {@link QuarantineState#toByteArray} durably. */
  public interface Store {
    void write(byte[] encodedState) throws IOException;
  }

  /** Stores the position of an accepted loss durably. */
  public interface LossStore {
    void writePosition(long position) throws IOException;
  }

  /** Reads the stored state. */
  public interface Loader {
    QuarantineState read() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineSet.class);
  private static final int MAX_LIFTED_MARK_COUNT = 10_000;

  private final List<Runnable> invalidationListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();
  private volatile QuarantineState state = QuarantineState.EMPTY;
  private final AtomicLong releaseCount = new AtomicLong();
  private Store store = encodedState -> {};
  private volatile LossStore lossStore = position -> {};

  /** The recently lifted marks, oldest first, each with the position of its last comparison. */
  private final Deque<Map.Entry<TableName, QuarantineMark>> liftedMarks = new ArrayDeque<>();

  /** The position of the last {@link #widenMark} of each marked table. */
  private final Map<TableName, Long> widenedPositions = new HashMap<>();

  /** The last position of {@link #spreadMark} for each marked target, and each of its sources. */
  private final Map<TableName, Map<TableName, Long>> spreadPositions = new HashMap<>();

  /** The first cause of each mark, unless the mark came with a clone. */
  private final Map<TableName, Long> firstPositions = new ConcurrentHashMap<>();

  private final AtomicLong unreproducedEndCount = new AtomicLong();

  /**
   * Replaces the state by that of a data directory, and stores later changes in {@code newStore}.
   */
  public synchronized void restoreState(Loader loader, Store newStore) throws IOException {
    QuarantineState storedState = loader.read();
    // Equal marks are of the same data, or of a clone of a replica that had the same causes.
    if (!Arrays.equals(storedState.toByteArray(), state.toByteArray())) {
      discardFirstPositions();
    }
    store = newStore;
    widenedPositions.clear();
    spreadPositions.clear();
    releaseCount.incrementAndGet();
    publishState(storedState);
  }

  public void setLossStore(LossStore newStore) {
    lossStore = newStore;
  }

  /** Records that this copy has reached the accepted loss at {@code position}, with its marks. */
  public void recordAcceptedLoss(long position) {
    try {
      lossStore.writePosition(position);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot store the accepted loss at position " + position + ": " + e.getMessage(), e);
    }
  }

  public QuarantineState getState() {
    return state;
  }

  /** Returns the state with the marks that comparisons after {@code position} have lifted. */
  public QuarantineState getStateSince(long position) {
    // Read first, because a mark is listed as lifted before it leaves the state.
    QuarantineState currentState = state;
    Map<TableName, QuarantineMark> marks = new HashMap<>();
    synchronized (liftedMarks) {
      liftedMarks.stream()
          .filter(entry -> entry.getValue().position() > position)
          .forEach(entry -> marks.merge(entry.getKey(), entry.getValue(), QuarantineMark::merge));
    }
    return currentState.merge(new QuarantineState(marks, null));
  }

  public boolean isEmpty() {
    return state.marks().isEmpty();
  }

  /** Returns the mark that covers {@code table}, or null if it is not quarantined. */
  public @Nullable QuarantineMark findMark(TableName table) {
    Map<TableName, QuarantineMark> marks = state.marks();
    return marks.isEmpty()
        ? null
        : marks.getOrDefault(QuarantineState.ALL_TABLES, marks.get(table));
  }

  /**
   * Counts the changes that have released rows from quarantine. If it is equal before and after a
   * query, every mark that existed during the query still exists.
   */
  public long getReleaseCount() {
    return releaseCount.get();
  }

  /**
   * Returns the position since which this copy has had {@code table} in quarantine and has only
   * applied the log, or null if that is unknown.
   */
  public @Nullable Long findFirstPosition(TableName table) {
    return firstPositions.get(table);
  }

  /** Returns each result of {@link #findFirstPosition}. A {@link Store} may call it. */
  public List<QuarantineEnd.Table> listFirstPositions() {
    return firstPositions.entrySet().stream()
        .map(entry -> new QuarantineEnd.Table(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Restores the {@link #listFirstPositions} of the current data, for the tables with a mark. */
  public synchronized void restoreFirstPositions(List<QuarantineEnd.Table> tables) {
    tables.stream()
        .filter(table -> state.marks().containsKey(table.name()))
        .forEach(table -> firstPositions.putIfAbsent(table.name(), table.firstPosition()));
  }

  /** Counts the ends of quarantines that do not show that the log reproduces the primary. */
  public long getUnreproducedEndCount() {
    return unreproducedEndCount.get();
  }

  /** Quarantines all rows of {@code tables}, for a cause at {@code position}. */
  public synchronized void markTables(
      Collection<TableName> tables, QuarantineReason reason, long position) {
    QuarantineMark mark = new QuarantineMark(Set.of(reason), position, null, false);
    Map<TableName, QuarantineMark> marks = new HashMap<>(state.marks());
    List<TableName> addedTables = new ArrayList<>();
    for (TableName table : tables) {
      QuarantineMark previous = marks.get(table);
      if (previous == null || previous.keys() != null) {
        addedTables.add(table);
      }
      if (previous == null || firstPositions.containsKey(table)) {
        firstPositions.merge(table, position, Math::min);
      }
      marks.merge(table, mark, QuarantineMark::merge);
    }
    storeState(new QuarantineState(marks, state.cloneReason()));
    if (!addedTables.isEmpty()) {
      LOGGER.warn("Quarantined {} at position {}: {}", addedTables, position, reason);
      invalidateCachedRows();
    }
  }

  /**
   * Quarantines {@code targets}, because a difference in {@code source} can reach them at {@code
   * position}. Does nothing unless the mark of {@code source} has a known cause. For a target that
   * has such a mark already, an earlier comparison stays valid if it found both tables equal, so
   * that continuous cascades do not prolong a quarantine.
   */
  public synchronized void spreadMark(
      TableName source, Collection<TableName> targets, long position) {
    QuarantineMark sourceMark = state.marks().get(source);
    if (sourceMark == null || !sourceMark.hasKnownCause()) {
      return;
    }
    List<TableName> uncoveredTargets = new ArrayList<>();
    for (TableName target : targets) {
      spreadPositions
          .computeIfAbsent(target, table -> new HashMap<>())
          .merge(source, position, Math::max);
      QuarantineMark mark = state.marks().get(target);
      if (mark == null
          || !mark.hasKnownCause()
          || mark.keys() != null
          || (mark.isStrict() && !sourceMark.isStrict())) {
        uncoveredTargets.add(target);
      }
    }
    if (!uncoveredTargets.isEmpty()) {
      markTables(uncoveredTargets, QuarantineReason.INEXACT_TRANSACTION, position);
    }
  }

  /**
   * Makes a mark of {@code table} cover all rows, because its differences can reach other keys at
   * {@code position}. Unlike a new cause, this keeps an earlier equal comparison valid.
   */
  public synchronized void widenMark(TableName table, long position) {
    QuarantineMark mark = state.marks().get(table);
    if (mark == null) {
      return;
    }
    widenedPositions.put(table, position);
    if (mark.keys() != null) {
      markTables(Set.of(table), Collections.min(mark.reasons()), mark.position());
    }
  }

  /**
   * Limits the mark of {@code table} to the {@code keys} that differed at {@code comparedPosition}.
   */
  public synchronized void narrowToKeys(TableName table, Set<Key> keys, long comparedPosition) {
    if (widenedPositions.getOrDefault(table, 0L) > comparedPosition) {
      return;
    }
    QuarantineMark previous = findMark(table);
    updateComparedMarks(
        Set.of(table),
        comparedPosition,
        mark -> new QuarantineMark(mark.reasons(), mark.position(), keys, false));
    if (previous != null && previous.keys() != null && !previous.keys().containsAll(keys)) {
      invalidateCachedRows();
    }
  }

  /**
   * Returns {@code tables}, which were equal at {@code comparedPosition}, to {@code STRICT} apply.
   */
  public void resumeStrictApply(Collection<TableName> tables, long comparedPosition) {
    updateComparedMarks(
        tables,
        comparedPosition,
        mark -> new QuarantineMark(mark.reasons(), mark.position(), mark.keys(), true));
  }

  /**
   * Ends the quarantine of those {@code tables} that have no cause after {@code comparedPosition}.
   */
  public synchronized void liftMarks(Collection<TableName> tables, long comparedPosition) {
    Set<TableName> liftedTables = new TreeSet<>(state.marks().keySet());
    tables.forEach(table -> rememberLiftedMark(table, comparedPosition));
    updateComparedMarks(tables, comparedPosition, mark -> null);
    liftedTables.removeAll(state.marks().keySet());
    widenedPositions.keySet().removeAll(liftedTables);
    spreadPositions.keySet().removeAll(liftedTables);
    if (!firstPositions.keySet().containsAll(liftedTables)) {
      unreproducedEndCount.incrementAndGet();
    }
    firstPositions.keySet().removeAll(liftedTables);
    if (!liftedTables.isEmpty()) {
      LOGGER.info("Lifted the quarantine of {} at position {}", liftedTables, comparedPosition);
    }
  }

  /** Makes this replica clone the primary, when no other node recovers and not too often. */
  public synchronized void requestClone(String reason) {
    if (state.cloneReason() == null) {
      storeState(new QuarantineState(state.marks(), reason));
      LOGGER.warn("This copy needs a clone of the primary: {}", reason);
    }
  }

  /**
   * Ends every quarantine, because an operator has made this copy the one that the others follow.
   */
  public synchronized void clearMarks() {
    discardFirstPositions();
    releaseCount.incrementAndGet();
    storeState(QuarantineState.EMPTY);
    invalidateCachedRows();
  }

  /** Discards the rows that this node has cached, because some may differ from the primary's. */
  public void invalidateCachedRows() {
    invalidationListeners.forEach(Runnable::run);
  }

  /** Registers a cache's implementation of {@link #invalidateCachedRows}. */
  public void addInvalidationListener(Runnable listener) {
    invalidationListeners.add(listener);
  }

  /**
   * Runs {@code listener}, which must not block, after each change and before the change returns.
   */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  private void discardFirstPositions() {
    firstPositions.clear();
    if (state.mayLackChanges()) {
      unreproducedEndCount.incrementAndGet();
    }
  }

  private void rememberLiftedMark(TableName table, long comparedPosition) {
    QuarantineMark mark = state.marks().get(table);
    if (mark == null) {
      return;
    }
    synchronized (liftedMarks) {
      liftedMarks.add(
          Map.entry(table, new QuarantineMark(mark.reasons(), comparedPosition, null, false)));
      if (liftedMarks.size() > MAX_LIFTED_MARK_COUNT) {
        liftedMarks.removeFirst();
      }
    }
  }

  private synchronized void updateComparedMarks(
      Collection<TableName> tables,
      long comparedPosition,
      Function<QuarantineMark, @Nullable QuarantineMark> update) {
    Map<TableName, QuarantineMark> marks = new HashMap<>(state.marks());
    for (TableName table : selectComparedTables(tables, comparedPosition)) {
      marks.computeIfPresent(table, (name, mark) -> update.apply(mark));
    }
    if (!marks.equals(state.marks())) {
      releaseCount.incrementAndGet();
      storeState(new QuarantineState(marks, state.cloneReason()));
    }
  }

  /** Returns those of {@code tables} that nothing after {@code position} can have made differ. */
  private Set<TableName> selectComparedTables(Collection<TableName> tables, long position) {
    Set<TableName> selected = new HashSet<>(tables);
    selected.remove(QuarantineState.ALL_TABLES);
    selected.removeIf(
        table -> {
          QuarantineMark mark = state.marks().get(table);
          return mark != null && mark.position() > position;
        });
    for (boolean hasChanged = true; hasChanged; ) {
      Set<TableName> equalTables = Set.copyOf(selected);
      hasChanged =
          selected.removeIf(
              table ->
                  spreadPositions.getOrDefault(table, Map.of()).entrySet().stream()
                      .anyMatch(
                          spread ->
                              spread.getValue() > position
                                  && !equalTables.contains(spread.getKey())));
    }
    return selected;
  }

  private void storeState(QuarantineState newState) {
    byte[] encodedState = newState.toByteArray();
    if (!Arrays.equals(encodedState, state.toByteArray())) {
      try {
        store.write(encodedState);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot store the quarantine marks: " + e.getMessage(), e);
      }
    }
    publishState(newState);
  }

  private void publishState(QuarantineState newState) {
    state = newState;
    changeListeners.forEach(Runnable::run);
  }
}
