package io.tidemark.server.repair;

import io.tidemark.mysql.compare.DefinitionQueries;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares all definitions and tables over and over, one small chunk at a time, for a fixed share
 * of the time. Tables take turns by chunk, so a large table delays no small one, and those that
 * have changed recently come first. It runs on the primary. Not thread-safe.
 */
final class BackgroundComparison {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundComparison.class);
  private static final Duration CHUNK_TIME = Duration.ofMillis(3);
  private static final Duration MAX_PAUSE = Duration.ofMillis(500);

  /** A table stays active this long after a logged change, since unlogged ones occur near those. */
  private static final Duration ACTIVE_TIME = Duration.ofMinutes(10);

  /** While small active tables are due, the others get one turn in this time. */
  private static final Duration ORDINARY_TURN_INTERVAL = Duration.ofSeconds(2);

  /**
   * Scans that cannot be divided and take longer than this pause each other instead of all tables.
   */
  private static final Duration LONG_SCAN_TIME = Duration.ofMillis(250);

  private static final int LONG_SCAN_ROWS = 10_000;

  /** Keeps long scans, during which latency can rise, below 1% of the time by default. */
  private static final int LONG_SCAN_PAUSE_FACTOR = 4;

  /** Reading a layout costs more than comparing a small table, but each takes a few KiB. */
  private static final int MAX_CACHED_LAYOUTS = 2000;

  /** Stands for the definitions of all objects, whose chunks are their aspects. */
  private static final TableName DEFINITIONS = new TableName("", "");

  /** The comparisons of one table. */
  private static final class TableState {
    long dueTimeNs = System.nanoTime();
    long activeUntilNs = System.nanoTime() + ACTIVE_TIME.toNanos();
    long passRowCount;
    boolean needsLongScan;
    long startPosition = Watermark.UNKNOWN;
    Instant startTime = Instant.MIN;
    Instant comparedTime = Instant.MIN;
    @Nullable TableComparator comparator;

    boolean isSmall() {
      return passRowCount <= LONG_SCAN_ROWS;
    }
  }

  private final ShardCopies shard;
  private final RepairSettings settings;

  /** Ordered by the time of the last turn. */
  private final Map<TableName, TableState> statesByTable = new LinkedHashMap<>();

  private final Deque<DefinitionQueries.Aspect> remainingAspects = new ArrayDeque<>();
  private @Nullable CopyGroup copies;
  private long nextListingNs = System.nanoTime();
  private long nextLongScanNs = System.nanoTime();
  private Instant listingTime = Instant.MIN;
  private long nextOrdinaryTurnNs = System.nanoTime();
  private boolean prefersActive;

  /** When a chunk was last compared without one of the nodes. */
  private Instant lastIncompleteTime = Instant.MIN;

  BackgroundComparison(ShardCopies shard) {
    this.shard = shard;
    settings = shard.context().settings();
  }

  /** Compares one chunk if any is due, and returns the time until the next call. */
  Duration runStep() throws SQLException, IOException, InterruptedException {
    shard.history().readLog();
    if (settings.backgroundPercent() == 0 || shard.context().listReplicaIds().isEmpty()) {
      closeCopies();
      return MAX_PAUSE;
    }
    try {
      if (System.nanoTime() - nextListingNs >= 0) {
        listTables();
      }
      TableName table = chooseTable();
      if (table == null) {
        closeCopies();
        return MAX_PAUSE;
      }
      return takeTurn(table, Objects.requireNonNull(statesByTable.get(table)));
    } catch (SQLException | IOException e) {
      closeCopies();
      throw e;
    }
  }

  /** Forgets all progress, because the node is not the primary. */
  void reset() {
    closeCopies();
    statesByTable.clear();
    remainingAspects.clear();
    nextListingNs = System.nanoTime();
    listingTime = Instant.MIN;
    shard.history().reset();
    shard.metrics().resetComparison();
  }

  private void listTables() throws SQLException, IOException, InterruptedException {
    if (copies != null && !copies.listMissingNodeIds().isEmpty()) {
      closeCopies();
    }
    CopyGroup group = openCopies();
    Set<TableName> tables = new LinkedHashSet<>(DefinitionComparator.listTables(group, null));
    tables.add(DEFINITIONS);
    statesByTable.keySet().retainAll(tables);
    tables.removeAll(statesByTable.keySet());
    for (TableName table : tables) {
      TableState state = new TableState();
      state.comparedTime = listingTime; // It did not exist then.
      statesByTable.put(table, state);
    }
    listingTime = group.getOpenTime();
    nextListingNs = System.nanoTime() + settings.tableInterval().toNanos() / 2;
  }

  /** Prefers small active tables. The other turns alternate between active tables and all. */
  private @Nullable TableName chooseTable() {
    if (System.nanoTime() - nextOrdinaryTurnNs < 0) {
      TableName smallTable =
          findDueTable((table, state) -> state.isSmall() && isActive(table, state));
      if (smallTable != null) {
        return smallTable;
      }
    }
    nextOrdinaryTurnNs = System.nanoTime() + ORDINARY_TURN_INTERVAL.toNanos();
    prefersActive = !prefersActive;
    TableName activeTable = prefersActive ? findDueTable(this::isActive) : null;
    return activeTable == null ? findDueTable((table, state) -> true) : activeTable;
  }

  private @Nullable TableName findDueTable(BiPredicate<TableName, TableState> filter) {
    long nowNs = System.nanoTime();
    for (Map.Entry<TableName, TableState> entry : statesByTable.entrySet()) {
      TableState state = entry.getValue();
      boolean isDue =
          nowNs - state.dueTimeNs >= 0 && (!state.needsLongScan || nowNs - nextLongScanNs >= 0);
      if (isDue && filter.test(entry.getKey(), state)) {
        return entry.getKey();
      }
    }
    return null;
  }

  private boolean isActive(TableName table, TableState state) {
    return System.nanoTime() - state.activeUntilNs < 0
        || table.equals(DEFINITIONS)
        || shard.history().hasChangeAfter(table, state.startPosition);
  }

  /** Compares the next chunk of {@code table}, and returns the pause that its duration requires. */
  private Duration takeTurn(TableName table, TableState state)
      throws SQLException, IOException, InterruptedException {
    CopyGroup group = openCopies();
    statesByTable.remove(table);
    statesByTable.put(table, state);
    long startNs = System.nanoTime();
    boolean mayBeLongScan = true;
    try {
      if (table.equals(DEFINITIONS)) {
        mayBeLongScan = statesByTable.size() >= LONG_SCAN_ROWS / 2;
        compareAspect(group, state);
      } else {
        mayBeLongScan = compareChunk(group, table, state) >= LONG_SCAN_ROWS;
      }
    } catch (SQLException | IOException e) {
      LOGGER.debug("The background comparison of {} failed", table, e);
      mayBeLongScan &=
          state.comparator != null && state.comparator.getLayout().getRangeKey().isEmpty();
      state.dueTimeNs = System.nanoTime() + settings.tableInterval().toNanos() / 4;
      if (e.getCause() instanceof SQLSyntaxErrorException) {
        state.comparator = null; // The layout has changed outside the log.
      }
      closeCopies();
    }
    long elapsedNs = System.nanoTime() - startNs;
    long pauseNs = (long) (elapsedNs * (100 / settings.backgroundPercent() - 1));
    state.needsLongScan = mayBeLongScan && elapsedNs > LONG_SCAN_TIME.toNanos();
    if (state.needsLongScan) {
      nextLongScanNs = System.nanoTime() + pauseNs * LONG_SCAN_PAUSE_FACTOR;
    } else if (state.isSmall() && isActive(table, state)) {
      pauseNs = limitPause(pauseNs, elapsedNs, statesByTable.size(), settings.tableInterval());
    }
    return Duration.ofNanos(Math.min(pauseNs, MAX_PAUSE.toNanos()));
  }

  /** Shortens {@code pauseNs} so that {@code tableCount} such turns fit into {@code interval}. */
  static long limitPause(long pauseNs, long turnNs, int tableCount, Duration interval) {
    return Math.min(pauseNs, Math.max(0, interval.toNanos() / tableCount - turnNs));
  }

  private void compareAspect(CopyGroup group, TableState state)
      throws IOException, InterruptedException {
    if (remainingAspects.isEmpty()) {
      remainingAspects.addAll(DefinitionComparator.listAspects(group));
      startPass(group, state);
    }
    Map<TableName, Set<String>> nodeIdsByTable = new TreeMap<>();
    for (DefinitionComparator.Difference difference :
        DefinitionComparator.compareAspect(group, remainingAspects.getFirst(), null)) {
      nodeIdsByTable
          .computeIfAbsent(difference.name(), name -> new HashSet<>())
          .add(difference.nodeId());
    }
    for (Map.Entry<TableName, Set<String>> entry : nodeIdsByTable.entrySet()) {
      shard.reportDifference(group, entry.getKey(), entry.getValue(), group.getPosition());
    }
    remainingAspects.removeFirst();
    if (remainingAspects.isEmpty()) {
      completePass(state);
    }
  }

  /** Returns the number of compared rows. */
  private long compareChunk(CopyGroup group, TableName table, TableState state)
      throws SQLException, IOException, InterruptedException {
    boolean startsPass = true;
    if (state.comparator == null || state.comparator.isOutdated()) {
      state.comparator = new TableComparator(shard, group, table, CHUNK_TIME);
    } else if (state.comparator.isExhausted()) {
      state.comparator.restart();
    } else {
      startsPass = false;
    }
    TableComparator comparator = state.comparator;
    if (startsPass) {
      if (shard.history().hasChangeAfter(table, state.startPosition)) {
        state.activeUntilNs = System.nanoTime() + ACTIVE_TIME.toNanos();
      }
      startPass(group, state);
    }
    TableComparator.Chunk chunk = comparator.compareNextChunk(group);
    if (chunk != null) {
      shard.reportDifference(group, table, chunk.differingNodeIds(), group.getPosition());
    }
    long rowCount = chunk == null ? 0 : chunk.rowCount();
    state.passRowCount = rowCount + (startsPass ? 0 : state.passRowCount);
    if (comparator.isExhausted()) {
      completePass(state);
      if (statesByTable.size() > MAX_CACHED_LAYOUTS) {
        state.comparator = null;
      }
    }
    return rowCount;
  }

  private static void startPass(CopyGroup group, TableState state) {
    state.startPosition = group.getPosition();
    state.startTime = group.getOpenTime();
  }

  private void completePass(TableState state) {
    state.dueTimeNs = System.nanoTime() + settings.tableInterval().toNanos();
    if (state.startTime.isAfter(lastIncompleteTime)) {
      state.comparedTime = state.startTime;
      statesByTable.values().stream()
          .map(other -> other.comparedTime)
          .min(Comparator.naturalOrder())
          .filter(Instant.MIN::isBefore)
          .ifPresent(shard.metrics()::recordComparison);
    }
  }

  private CopyGroup openCopies() throws SQLException, IOException, InterruptedException {
    if (copies == null) {
      copies = shard.openGroup("background", shard.context().listReplicaIds());
    }
    if (!copies.listMissingNodeIds().isEmpty()) {
      lastIncompleteTime = Instant.now();
    }
    copies.refreshSnapshots(0);
    return copies;
  }

  /** Ends the snapshots. */
  void closeCopies() {
    if (copies != null) {
      copies.close();
      copies = null;
    }
  }
}
