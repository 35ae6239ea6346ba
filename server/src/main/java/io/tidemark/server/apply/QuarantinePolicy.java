package io.tidemark.server.apply;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.AcceptedLoss;
import io.tidemark.server.quarantine.CascadeSpread;
import io.tidemark.server.quarantine.DifferenceRecords;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Quarantines tables before their replica receives a cause, and gets the applier past any
 * transaction. Each failure of a transaction escalates its form by one step:
 *
 * <ol>
 *   <li>Its tables are quarantined, so that its rows become idempotent upserts.
 *   <li>It omits one group of tables that foreign keys connect, for each group in turn.
 *   <li>It is skipped.
 * </ol>
 *
 * <p>After the first step, the copy needs a clone. Thread-safe; it starts no thread.
 */
public final class QuarantinePolicy implements FeedPolicy {
  private static final int MAX_GROUP_ATTEMPTS = 4;

  /** After this many failed positions in one backlog, the rest of it omits their tables at once. */
  private static final int MAX_BACKLOG_FAILURES = 8;

  private final CommittedLog log;
  private final QuarantineSet quarantine;
  private final Function<LoggedTransaction, Set<TableName>> differenceFinder;
  private final MeterRegistry registry;
  private final ApplyFailures failures = new ApplyFailures();

  /** The tables that the backlog omits, each after the given position. */
  private final Map<TableName, Long> backlogOmissions = new HashMap<>();

  private Set<TableName> lastOmission = Set.of();
  private long backlogEndPosition;
  private int backlogFailureCount;
  private long lastSkippedPosition;
  private volatile long lastVisiblePosition;

  /**
   * Creates a policy.
   *
   * @param differenceFinder see {@link DifferenceRecords#findTables}
   */
  public QuarantinePolicy(
      CommittedLog log,
      Watermarks watermarks,
      Function<LoggedTransaction, Set<TableName>> differenceFinder,
      MeterRegistry registry) {
    this.log = log;
    this.differenceFinder = differenceFinder;
    this.registry = registry;
    quarantine = watermarks.quarantine();
    watermarks
        .visible()
        .addListener(
            () -> {
              long position = watermarks.visible().get();
              if (position != Watermark.UNKNOWN) {
                lastVisiblePosition = position;
              }
            });
    List.of("inexact", "upsert", "omit", "skip").forEach(this::getCounter);
  }

  /**
   * Records that the applier failed after {@code appliedPosition}. The feed must have stopped.
   * Returns whether the next attempt differs from the failed one.
   */
  public synchronized boolean recordApplierError(long appliedPosition) {
    boolean hasUnappliedTransaction = failures.getLastStartedPosition() > appliedPosition;
    long position = recordFailure(appliedPosition);
    return position == CommittedLog.NO_POSITION
        ? hasUnappliedTransaction
        : position != lastSkippedPosition;
  }

  /** Records a crash of MySQL, and returns whether it escalated a transaction. */
  public synchronized boolean recordCrash() {
    long position = recordFailure(lastVisiblePosition);
    return position != CommittedLog.NO_POSITION && position != lastSkippedPosition;
  }

  /** Records that the feed could not parse or rewrite its last transaction. */
  public synchronized void recordFeedError() {
    recordFailure(failures.getLastStartedPosition() - 1);
  }

  @Override
  public synchronized boolean isIsolated(LoggedTransaction transaction) {
    return failures.isIsolated(transaction.getPosition());
  }

  @Override
  public synchronized boolean isSkipped(LoggedTransaction transaction) {
    long position = transaction.getPosition();
    failures.recordStart(position);
    int failureCount = failures.getFailureCount(position);
    boolean isImport =
        transaction.getInfo().attributes().divergenceRisk() == DivergenceRisk.TABLESPACE_IMPORT;
    if (!isImport && (failureCount < 2 || failureCount - 2 < listOmissions(transaction).size())) {
      return false;
    }
    lastSkippedPosition = position;
    lastOmission = findAffectedTables(transaction);
    quarantine.markTables(
        lastOmission,
        isImport ? QuarantineReason.INEXACT_DDL : getFailureReason(transaction),
        position);
    if (ChangedTables.dropsDatabase(transaction)) {
      markTables(Set.of(QuarantineState.ALL_TABLES), QuarantineReason.INEXACT_DDL, position);
    }
    quarantine.requestClone("MySQL cannot apply position " + position);
    getCounter("skip").increment();
    return true;
  }

  @Override
  public FeedMode followCascades(
      LoggedTransaction transaction, TransactionAnalysis analysis, FeedMode mode) {
    if (quarantine.isEmpty() || analysis.cascadeTables().isEmpty()) {
      return mode;
    }
    var spread =
        new CascadeSpread(
            quarantine, transaction.getCatalog(), analysis, transaction.getPosition());
    spread.markDescendants();
    FeedMode spreadMode = createMode(mode.omittedTables());
    if (!spreadMode.needsIdempotent(analysis)) {
      return spreadMode; // A later mode can have a concurrent mark, and so need IDEMPOTENT.
    }
    spread.markSkippableTables();
    return createMode(mode.omittedTables());
  }

  @Override
  public synchronized FeedMode chooseMode(
      LoggedTransaction transaction, Map<TableName, QuarantineCause> causes) {
    long position = transaction.getPosition();
    if (!quarantine.isEmpty() && isDdl(transaction)) {
      followSchemaChanges(transaction);
    }
    markLoggedCauses(transaction, causes.keySet());
    Set<TableName> lossTables = AcceptedLoss.findTables(transaction);
    if (!lossTables.isEmpty()) {
      markTables(lossTables, QuarantineReason.ACCEPTED_LOSS, position);
      quarantine.recordAcceptedLoss(position);
    }
    markTables(differenceFinder.apply(transaction), QuarantineReason.COMPARISON, position);
    int failureCount = failures.getFailureCount(position);
    if (failureCount > 0) {
      markTables(findAffectedTables(transaction), getFailureReason(transaction), position);
      getCounter(failureCount == 1 ? "upsert" : "omit").increment();
    }
    return createMode(selectOmittedTables(transaction, failureCount));
  }

  private FeedMode createMode(Set<TableName> omittedTables) {
    if (quarantine.isEmpty()) {
      return FeedMode.STRICT;
    }
    Set<TableName> quarantinedTables = new HashSet<>();
    quarantine
        .getState()
        .marks()
        .forEach(
            (table, mark) -> {
              if (!mark.isStrict()) {
                quarantinedTables.add(table);
              }
            });
    return new FeedMode(quarantinedTables, omittedTables);
  }

  private long recordFailure(long appliedPosition) {
    long position = failures.recordFailure(appliedPosition);
    if (failures.getFailureCount(position) == 2) {
      if (position > backlogEndPosition) {
        backlogFailureCount = 0;
        backlogOmissions.clear();
      } else if (++backlogFailureCount >= MAX_BACKLOG_FAILURES) {
        lastOmission.forEach(table -> backlogOmissions.putIfAbsent(table, position));
      }
      backlogEndPosition = log.getLastPosition();
    }
    return position;
  }

  private Set<TableName> selectOmittedTables(LoggedTransaction transaction, int failureCount) {
    long position = transaction.getPosition();
    Set<TableName> tables = new HashSet<>();
    backlogOmissions.forEach(
        (table, startPosition) -> {
          if (startPosition < position && position <= backlogEndPosition) {
            tables.add(table);
          }
        });
    if (failureCount >= 2) {
      lastOmission = listOmissions(transaction).get(failureCount - 2);

      tables.addAll(lastOmission);
    }
    if (!tables.isEmpty()) {
      quarantine.markTables(tables, QuarantineReason.APPLIER_FAILURE, position);
      quarantine.requestClone("MySQL cannot apply all rows of position " + position);
    }
    return tables;
  }

  private void markLoggedCauses(LoggedTransaction transaction, Set<TableName> causeTables) {
    long position = transaction.getPosition();
    DivergenceRisk risk = findRisk(transaction);
    if (risk != null && risk.rebuildsInPlace()) {
      markTables(findTables(transaction), QuarantineReason.IN_PLACE_REBUILD, position);
    }
    if (risk != null && risk != DivergenceRisk.IN_PLACE_REBUILD) {
      markTables(
          findTablesAtRisk(transaction, findTables(transaction)),
          isDdl(transaction) ? QuarantineReason.INEXACT_DDL : QuarantineReason.INEXACT_TRANSACTION,
          position);
    }
    if (!causeTables.isEmpty()) {
      markTables(
          findTablesAtRisk(transaction, causeTables),
          QuarantineReason.INEXACT_TRANSACTION,
          position);
    }
    if (risk != null || !causeTables.isEmpty()) {
      getCounter("inexact").increment();
    }
  }

  /**
   * Returns {@code tables} and those that their unknown changes can have cascaded into. DDL runs no
   * cascade, but those of later writes can precede {@code OPTIMIZE TABLE} in the log.
   */
  private static Set<TableName> findTablesAtRisk(
      LoggedTransaction transaction, Set<TableName> tables) {
    Catalog catalog = transaction.getCatalog();
    return isDdl(transaction) && tables.stream().noneMatch(catalog::hasKeyOnRecomputedColumn)
        ? tables
        : catalog.findCascadeTargets(tables);
  }

  private static @Nullable DivergenceRisk findRisk(LoggedTransaction transaction) {
    var attributes = transaction.getInfo().attributes();
    if (attributes.divergenceRisk() != null) {
      return attributes.divergenceRisk();
    }
    if (attributes.awaitsCorrection()) {
      try {
        byte[] correction = transaction.pollCorrection();
        return correction == null || correction.length == 0 ? DivergenceRisk.UNLOGGED_STATE : null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    LoggedTransaction prepared = transaction.getPreparedTransaction();
    return prepared == null ? null : findRisk(prepared);
  }

  /** Extends marks to the other tables of a DDL statement, which can move rows. */
  private void followSchemaChanges(LoggedTransaction transaction) {
    Set<TableName> tables = findTables(transaction);
    Map<TableName, QuarantineMark> marks = quarantine.getState().marks();
    marks.forEach(
        (table, mark) -> {
          if (tables.contains(table) || tables.contains(QuarantineState.ALL_TABLES)) {
            mark.reasons().forEach(reason -> markTables(tables, reason, transaction.getPosition()));
          }
        });
  }

  private void markTables(Set<TableName> tables, QuarantineReason reason, long position) {
    if (tables.contains(QuarantineState.ALL_TABLES)) {
      quarantine.requestClone("the tables of position " + position + " are unknown");
    }
    if (!tables.isEmpty()) {
      quarantine.markTables(tables, reason, position);
    }
  }

  /** Returns the groups of connected tables that are worth omitting: none if there is only one. */
  private static List<Set<TableName>> listOmissions(LoggedTransaction transaction) {
    List<Set<TableName>> groups =
        findTables(transaction).stream()
            .sorted()
            .map(table -> transaction.getCatalog().findConnectedTables(Set.of(table)))
            .distinct()
            .limit(MAX_GROUP_ATTEMPTS)
            .toList();
    return isDdl(transaction) || groups.size() < 2 ? List.of() : groups;
  }

  /** A failure shows an unknown difference, which can be in any table that a check reads. */
  private static Set<TableName> findAffectedTables(LoggedTransaction transaction) {
    return transaction.getCatalog().findConnectedTables(findTables(transaction));
  }

  private static Set<TableName> findTables(LoggedTransaction transaction) {
    return Objects.requireNonNullElse(
        ChangedTables.findTables(transaction), Set.of(QuarantineState.ALL_TABLES));
  }

  private static QuarantineReason getFailureReason(LoggedTransaction transaction) {
    return isDdl(transaction) ? QuarantineReason.INEXACT_DDL : QuarantineReason.APPLIER_FAILURE;
  }

  private static boolean isDdl(LoggedTransaction transaction) {
    return transaction.getKind() == TransactionKind.DDL;
  }

  private Counter getCounter(String form) {
    return Counter.builder("tidemark.quarantine.transactions")
        .description(
            "Transactions that quarantined tables, by the form in which MySQL received them")
        .tag("form", form)
        .register(registry);
  }
}
