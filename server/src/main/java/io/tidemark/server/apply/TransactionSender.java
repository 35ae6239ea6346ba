package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.QuarantineCauseFinder;
import io.tidemark.server.quarantine.QuarantineState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends the transactions of one feed session, in their rewritten form. Not thread-safe. */
final class TransactionSender {
  /**
   * How to send a transaction.
   *
   * @param content the transaction whose events follow the GTID, or null for none
   */
  record Plan(
      LoggedTransaction transaction,
      @Nullable LoggedTransaction content,
      TransactionAnalysis analysis,
      FeedMode mode) {}

  private final SourceSession session;
  private final MysqlEndpoint endpoint;
  private final ApplierControl applier;
  private final FeedPolicy policy;
  private final ScheduledEventMarker eventMarker;
  private final QuarantineCauseFinder causeFinder;
  private final TransactionRewriter rewriter = new TransactionRewriter();
  private final KeylessTableSizes tableSizes;
  private final String defaultTimeZone;
  private final MysqlVersion version;

  /** The caller owns {@code connection}, which is to the replica at {@code endpoint}. */
  TransactionSender(
      SourceSession session,
      MysqlEndpoint endpoint,
      Connection connection,
      CommittedLog log,
      FeedPolicy policy)
      throws SQLException {
    this.session = session;
    this.endpoint = endpoint;
    this.policy = policy;
    applier = new ApplierControl(session, connection);
    eventMarker = new ScheduledEventMarker(endpoint, applier);
    causeFinder = new QuarantineCauseFinder(log);
    tableSizes = new KeylessTableSizes(applier);
    version = MysqlVersion.readServerVersion(connection);
    defaultTimeZone = applier.readGlobalVariable("time_zone");
  }

  ApplierControl getApplier() {
    return applier;
  }

  /** Returns the plan for the next transaction of the log, or null if the replica has it. */
  @Nullable Plan planTransaction(LoggedTransaction transaction) throws IOException, SQLException {
    if (session.getReplicaGtidSet().contains(transaction.getGtid())) {
      return null;
    }
    applier.awaitWindow();
    if (policy.isIsolated(transaction)) {
      applier.awaitApplied();
    }
    if (policy.isSkipped(transaction)) {
      return new Plan(transaction, null, TransactionAnalysis.EMPTY, FeedMode.STRICT);
    }
    LoggedTransaction content = XaTranslator.selectContent(transaction);
    TransactionAnalysis analysis =
        content == null
            ? TransactionAnalysis.EMPTY
            : rewriter.analyzeTransaction(content.openEvents(), content.getCatalog());
    FeedMode mode = chooseMode(transaction, analysis, findCauses(transaction, analysis));
    if (analysis.needsStrict()
        && mode.needsIdempotent(analysis)
        && !analysis.suspectTables().stream().allMatch(mode::isQuarantined)) {
      Map<TableName, QuarantineCause> causes = new HashMap<>();
      analysis
          .suspectTables()
          .forEach(table -> causes.put(table, QuarantineCause.SUSPECT_BESIDE_QUARANTINE));
      mode = chooseMode(transaction, analysis, causes);
    }
    return new Plan(transaction, content, analysis, mode);
  }

  private FeedMode chooseMode(
      LoggedTransaction transaction,
      TransactionAnalysis analysis,
      Map<TableName, QuarantineCause> causes) {
    return policy.followCascades(transaction, analysis, policy.chooseMode(transaction, causes));
  }

  private Map<TableName, QuarantineCause> findCauses(
      LoggedTransaction transaction, TransactionAnalysis analysis) {
    Map<TableName, QuarantineCause> causes = causeFinder.findCauses(transaction, analysis);
    if (!SourceVersions.mayUseOtherAlgorithm(transaction, version)) {
      return causes;
    }
    Map<TableName, QuarantineCause> allCauses = new HashMap<>(causes);
    Objects.requireNonNullElse(
            ChangedTables.findTables(transaction), Set.of(QuarantineState.ALL_TABLES))
        .forEach(table -> allCauses.put(table, QuarantineCause.OTHER_DDL_ALGORITHM));
    return allCauses;
  }

  void sendTransaction(Plan plan) throws IOException, SQLException {
    if (!plan.transaction.getInfo().attributes().rebuildsInPlace()
        || !version.hasInPlaceRebuildBug()) {
      sendEvents(plan);
      return;
    }
    applier.awaitApplied();
    PurgePause pause = new PurgePause(endpoint);
    try (pause) {
      sendEvents(plan);
      applier.awaitApplied();
    }
  }

  private void sendEvents(Plan plan) throws IOException, SQLException {
    LoggedTransaction transaction = plan.transaction;
    if (plan.content == null) {
      session.sendEmptyTransaction(transaction.getPosition(), transaction.readGtidEvent());
    } else {
      sendContent(plan, plan.content);
    }
    applier.recordSent(
        transaction.getGtid(), plan.content == null ? 0 : plan.content.getSizeBytes());
  }

  private void sendContent(Plan plan, LoggedTransaction content) throws IOException, SQLException {
    LoggedTransaction transaction = plan.transaction;
    if (transaction.getKind() == TransactionKind.DDL) {
      tableSizes.resetCounts(plan.analysis.keylessInsertCounts().keySet());
    }
    Set<TableName> smallTables = tableSizes.selectSmallTables(plan.analysis.keylessInsertCounts());
    selectApplierMode(plan.analysis, plan.mode);
    int serverId =
        transaction.getKind() == TransactionKind.DDL
            ? eventMarker.chooseServerId(transaction)
            : SourceSession.SERVER_ID;
    // The primary computed no dependencies for prepared rows at the position of their commit.
    boolean isBarrier = transaction.getKind() == TransactionKind.XA_COMMIT;
    BinlogEventSink sink =
        session.beginTransaction(
            transaction.getPosition(), transaction.readGtidEvent(), serverId, isBarrier);
    Collection<TableName> ddlTables =
        transaction.getKind() == TransactionKind.DDL ? transaction.getTables() : null;
    boolean isExactDdl =
        ddlTables != null && ddlTables.stream().noneMatch(plan.mode::isQuarantined);
    RewriteOptions options =
        new RewriteOptions(
            Objects.requireNonNullElse(content.getInfo().attributes().timeZone(), defaultTimeZone),
            isExactDdl ? Set.of() : plan.mode.quarantinedTables(),
            plan.mode.omittedTables(),
            smallTables,
            version.hasHashScanBug());
    rewriter.rewriteTransaction(
        content::openCorrectedEvents,
        content.getCatalog(),
        plan.analysis,
        options,
        new QueuedWorkerFilter(sink));
  }

  /**
   * IDEMPOTENT silently skips a cascade that a differing row makes fail. Other rows have no checks
   * during a quarantine, so they need no change of the mode, which would drain the applier.
   */
  private void selectApplierMode(TransactionAnalysis analysis, FeedMode mode)
      throws IOException, SQLException {
    boolean needsIdempotent = mode.needsIdempotent(analysis);
    if (needsIdempotent
        || mode.quarantinedTables().isEmpty()
        || !analysis.cascadeTables().isEmpty()) {
      applier.setIdempotent(needsIdempotent);
    }
  }
}
