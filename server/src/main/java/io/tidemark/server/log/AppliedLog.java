package io.tidemark.server.log;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The committed log as readers see it. Reads are thread-safe; one thread at a time changes it. */
final class AppliedLog implements CommittedLog {
  private final LogTail tail;
  private final SeekIndex seekIndex;
  private final EntryReader entryReader;
  private final InstantSource clock;
  private final ForkStore forkStore = new ForkStore(this);
  private final List<Runnable> correctionListeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<UnfinishedTransaction>> chunkListeners = new CopyOnWriteArrayList<>();
  private LogReplayer replayer;
  private @Nullable UnfinishedTransaction unfinishedTransaction;
  private volatile LogState state = LogState.INITIAL;

  AppliedLog(LogTail tail, SeekIndex seekIndex, EntryReader entryReader, InstantSource clock) {
    this.clock = clock;
    this.tail = tail;
    this.seekIndex = seekIndex;
    this.entryReader = entryReader;
    this.replayer = new LogReplayer(LogState.INITIAL, entryReader);
  }

  LogState getState() {
    return state;
  }

  ForkStore getForkStore() {
    return forkStore;
  }

  @Override
  public List<Lineage.Fork> getForks() {
    return forkStore.getForks();
  }

  /** Moves the committed end forward to a checkpoint. */
  void restoreState(LogState newState) {
    replayer = new LogReplayer(newState, entryReader);
    if (unfinishedTransaction != null) {
      unfinishedTransaction.addEntry(newState, 0, null);
      unfinishedTransaction = null;
    }
    tail.reset(newState);
    state = newState;
  }

  /** Applies the next committed entry, and returns false if it is invalid. */
  boolean applyEntry(StoredEntry entry, Predicate<EntryId> isStored) {
    return applyEntry(entry, isStored, transaction -> {});
  }

  /** Also passes the transactions that {@code entry} completes to {@code output}. */
  boolean applyEntry(
      StoredEntry entry, Predicate<EntryId> isStored, Consumer<LoggedTransaction> output) {
    List<CommittedTransaction> transactions = new ArrayList<>();
    boolean isAccepted;
    try {
      isAccepted = replayer.applyEntry(entry, transactions::add);
    } catch (RuntimeException e) {
      replayer = new LogReplayer(state, entryReader);
      throw e;
    }
    tail.addEntry(entry, transactions, isStored);
    boolean isNewTerm = entry.term() != state.lastId().term();
    state = replayer.getState();
    trackChunks(entry, isAccepted, transactions);
    if (isNewTerm || EntryCodec.getType(entry.payload()) == EntryCodec.CORRECTION) {
      TaskGuard.forEachGuarded(correctionListeners, Runnable::run);
    }
    transactions.forEach(each -> output.accept(each.transaction()));
    return isAccepted;
  }

  @Override
  public void addChunkListener(Consumer<UnfinishedTransaction> listener) {
    chunkListeners.add(listener);
  }

  @Override
  public void addCorrectionListener(Runnable listener) {
    correctionListeners.add(listener);
  }

  @Override
  public @Nullable Genesis getGenesis() {
    return state.genesis();
  }

  @Override
  public @Nullable Catalog getCatalog() {
    LogState current = state;
    return current.genesis() == null ? null : current.catalog();
  }

  @Override
  public long getFirstPosition() {
    return seekIndex.getBase().getPosition() + 1;
  }

  @Override
  public ConversionSummary getConversions() {
    return state.conversions();
  }

  @Override
  public ConversionSummary getExpiredConversions() {
    return seekIndex.getBase().conversions();
  }

  @Override
  public long getLastPosition() {
    return state.getPosition();
  }

  @Override
  public LogPrefix getEnd() {
    PrefixSummary end = state.prefix();
    return new LogPrefix(end.position(), end.gtidSet());
  }

  @Override
  public GtidSet getExpiredGtidSet() {
    return seekIndex.getBase().prefix().gtidSet();
  }

  @Override
  public GtidSet getGtidSet(long position) {
    // The search tests the prefix that it returns, unless that is the base of the memory tail.
    List<GtidSet> matches = new ArrayList<>();
    findLastPosition(
        prefix -> {
          if (prefix.position() == position) {
            matches.add(prefix.gtidSet());
          }
          return prefix.position() <= position;
        });
    return matches.isEmpty() ? CommittedLog.super.getGtidSet(position) : matches.get(0);
  }

  @Override
  public long findLongestPrefix(GtidSet gtidSet) {
    return state.genesis() == null
        ? NO_POSITION
        : findLastPosition(prefix -> gtidSet.containsAll(prefix.gtidSet()));
  }

  @Override
  public long findPosition(Gtid gtid) {
    if (!state.prefix().gtidSet().contains(gtid)) {
      return NO_POSITION;
    }
    long previous = findLastPosition(prefix -> !prefix.gtidSet().contains(gtid));
    return previous == NO_POSITION ? getFirstPosition() - 1 : previous + 1;
  }

  @Override
  public long findPositionBeforeTime(long timeMicros) {
    long startPosition =
        state
            .prefix()
            .commitTimes()
            .findLastCorrection(timeMicros, TimeUnit.MILLISECONDS.toMicros(clock.millis()));
    long position =
        findLastPosition(
            prefix ->
                prefix.position() < startPosition
                    || prefix.commitTimes().getMaxMicrosFrom(startPosition) < timeMicros);
    return position == NO_POSITION && getFirstPosition() == 1 ? 0 : position;
  }

  @Override
  public List<LoggedTransaction> listPreparedTransactions() {
    return state.prepared().values().stream()
        .sorted(Comparator.comparingLong(TransactionLocation::position))
        .<LoggedTransaction>map(
            location -> new StoredTransaction(location, null, null, entryReader))
        .toList();
  }

  @Override
  public TransactionLookup createLookup(long positionCount) {
    return new IndexedTransactionLookup(this, tail, entryReader, positionCount);
  }

  @Override
  public ReplayCursor openCursor(long afterPosition) {
    if (afterPosition < getFirstPosition() - 1) {
      throw entryReader.createExpiredError(afterPosition + 1);
    }
    return new ReplayCursor(this, tail, seekIndex, entryReader, afterPosition);
  }

  /** Returns the last position whose prefix matches, or none if not even the base's does. */
  private long findLastPosition(Predicate<PrefixSummary> predicate) {
    PrefixSummary end = state.prefix();
    long position = predicate.test(end) ? end.position() : tail.findLastPosition(predicate);
    if (position != NO_POSITION) {
      return position < getFirstPosition() - 1 ? NO_POSITION : position;
    }
    LogState start = seekIndex.findLastState(predicate);
    if (start == null) {
      return NO_POSITION;
    }
    try {
      return scanWhileMatching(start.getPosition(), predicate);
    } catch (PositionExpiredException e) {
      // Retention overtook the scan, so the next attempt starts at a later checkpoint.
      return findLastPosition(predicate);
    }
  }

  private long scanWhileMatching(long startPosition, Predicate<PrefixSummary> predicate) {
    ReplayCursor cursor = openCursor(startPosition);
    long position = startPosition;
    for (CommittedTransaction next = cursor.pollCommitted(true);
        next != null && predicate.test(next.prefix());
        next = cursor.pollCommitted(true)) {
      position++;
    }
    return position;
  }

  private void trackChunks(
      StoredEntry entry, boolean isAccepted, List<CommittedTransaction> transactions) {
    int payloadBytes = entry.payload().length;
    if (unfinishedTransaction != null) {
      boolean isLastChunk =
          isAccepted && EntryCodec.getType(entry.payload()) == EntryCodec.LAST_CHUNK;
      if (!unfinishedTransaction.addEntry(
          state, payloadBytes, isLastChunk ? transactions.get(0).transaction() : null)) {
        unfinishedTransaction = null;
      }
    }
    if (state.firstChunkIndex() == entry.index()) {
      unfinishedTransaction = new UnfinishedTransaction(state, entryReader);
      unfinishedTransaction.addEntry(state, payloadBytes, null);
    }
    UnfinishedTransaction transaction = unfinishedTransaction;
    if (transaction != null) {
      TaskGuard.forEachGuarded(chunkListeners, listener -> listener.accept(transaction));
    }
  }
}
