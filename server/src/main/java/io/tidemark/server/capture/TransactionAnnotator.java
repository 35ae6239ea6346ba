package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.mysql.compare.UnsafePrograms.Defect;
import io.tidemark.mysql.ddl.ColumnRedefinition;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.defects.FailedStatementDetector;
import io.tidemark.server.capture.defects.InexactCascadeDetector;
import io.tidemark.server.capture.defects.StatementCorrector;
import io.tidemark.server.capture.defects.UnsafeProgramTracker;
import io.tidemark.server.capture.defects.UnsafeProgramTracker.ProgramUse;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.conversion.TableMoveTracker;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the attributes of transactions that wait for their acknowledgment. Not thread-safe. */
final class TransactionAnnotator {
  /** A transaction with more tables is logged with unknown ones. */
  private static final int MAX_TABLE_COUNT = 1000;

  private final CatalogTracker catalogTracker;
  private final WriterInspector inspector;
  private final StatementCorrector corrector;
  private final UnsafeProgramTracker unsafePrograms;
  private final FailedStatementDetector failedStatements;
  private final InexactCascadeDetector inexactCascades;
  private final TableMoveTracker tableMoves;
  private final Map<Gtid, CompletableFuture<byte[]>> corrections = new LinkedHashMap<>();

  TransactionAnnotator(
      CatalogTracker catalogTracker,
      WriterInspector inspector,
      StatementCorrector corrector,
      UnsafeProgramTracker unsafePrograms,
      TableMoveTracker tableMoves,
      List<LoggedTransaction> earlierPrepares) {
    this.tableMoves = tableMoves;
    this.unsafePrograms = unsafePrograms;
    failedStatements = new FailedStatementDetector(inspector);
    this.catalogTracker = catalogTracker;
    this.inspector = inspector;
    this.corrector = corrector;
    inexactCascades = new InexactCascadeDetector(inspector, earlierPrepares);
  }

  /**
   * Returns {@code batch} with its attributes, and passes its DDL to the catalog tracker.
   *
   * @param catalog the logged catalog. Under format version 1 there are no attributes
   * @throws UnsupportedTransactionException if DDL needs a quarantine under format version 1, or if
   *     cascade events could be wrong
   */
  List<BinlogTransaction> annotateBatch(List<CapturedTransaction> batch, Catalog catalog)
      throws SQLException {
    Map<Long, String> timeZones = readTimeZones(batch, catalog);
    Map<CapturedTransaction, ProgramUse> programUses =
        unsafePrograms.findUses(batch, catalogTracker.hasPendingDdl());
    List<BinlogTransaction> annotated = new ArrayList<>(batch.size());
    for (CapturedTransaction captured : batch) {
      BinlogTransaction transaction = captured.getTransaction();
      DdlStatement statement = captured.getStatement();
      TransactionAttributes attributes =
          statement == null
              ? describeRows(
                  captured, catalog, timeZones, programUses.getOrDefault(captured, ProgramUse.NONE))
              : describeDdl(transaction.info().gtid(), statement, catalog);
      annotated.add(
          catalog.hasTableDefinitions()
              ? new BinlogTransaction(
                  transaction.info().withAttributes(attributes), transaction.bytes())
              : transaction);
    }
    return annotated;
  }

  /**
   * Passes each correction that the annotated transactions await to {@code appender}, later and on
   * any thread. Call it once they have been appended.
   */
  void forwardCorrections(BiConsumer<Gtid, byte[]> appender) {
    for (var correction : corrections.entrySet()) {
      Gtid gtid = correction.getKey();
      var unused = correction.getValue().thenAccept(statement -> appender.accept(gtid, statement));
    }
    corrections.clear();
  }

  private @Nullable Map<Long, String> readTimeZones(
      List<CapturedTransaction> batch, Catalog catalog) throws SQLException {
    List<Long> connectionIds = new ArrayList<>();
    for (CapturedTransaction captured : batch) {
      if (captured.lacksTimeZone(catalog)) {
        connectionIds.add(captured.getConnectionId());
      }
    }
    return connectionIds.isEmpty() ? Map.of() : inspector.readTimeZones(connectionIds);
  }

  private TransactionAttributes describeRows(
      CapturedTransaction captured,
      Catalog catalog,
      @Nullable Map<Long, String> timeZones,
      ProgramUse programUse)
      throws SQLException {
    if (catalogTracker.hasStaleCascades(captured.getTables())) {
      // A repair restores rows, but cannot correct the cascade events of an outdated catalog.
      throw new UnsupportedTransactionException(
          captured.getTransaction().info().gtid(),
          "an account statement blocks the read of the changed foreign keys of "
              + captured.getTables());
    }
    boolean isUncertain =
        !captured.getUnmappedIds().isEmpty() || catalogTracker.isStaleFor(captured.getTables());
    Set<TableName> undeterminedTables =
        inexactCascades.addTransaction(
            captured, catalog, programUse.defects().contains(Defect.FOREIGN_KEY_CHECKS));
    // Replicas derive the quarantine at an XA COMMIT, which has no writer, from the log.
    isUncertain |=
        (captured.hasWriter() && !undeterminedTables.isEmpty())
            || inexactCascades.hasInexactParent(captured, catalog)
            || mayUseUnloggedVariables(captured, catalog);
    String timeZone = null;
    if (captured.lacksTimeZone(catalog)) {
      isUncertain |= timeZones == null;
      timeZone = timeZones == null ? null : timeZones.get(captured.getConnectionId());
    }
    Collection<TableName> tables = captured.hasUnknownTables() ? null : captured.getTables();
    if (captured.hasUnnamedTables()) {
      tables = inspector.listLockedTables(captured.getTransaction().info().gtid());
    } else if (programUse.defects().contains(Defect.FAILED_STATEMENT)
        && failedStatements.hasNewRollback(captured.getConnectionId())) {
      tables = programUse.tables();
      isUncertain = true;
    }
    return new TransactionAttributes(
        tables == null ? null : limitTables(catalog.findCascadeTargets(tables)),
        timeZone,
        isUncertain ? DivergenceRisk.UNLOGGED_STATE : null,
        false,
        null,
        null,
        List.copyOf(undeterminedTables));
  }

  /** Returns whether an applier lacks a variable with which the writer computed stored columns. */
  private boolean mayUseUnloggedVariables(CapturedTransaction captured, Catalog catalog)
      throws SQLException {
    Set<String> variables = new HashSet<>();
    for (TableName table : captured.getTables()) {
      variables.addAll(catalog.getTableDefinition(table).unloggedVariables());
    }
    return !variables.isEmpty()
        && captured.hasWriter()
        && inspector.mayHaveChangedVariables(captured.getConnectionId(), variables);
  }

  private TransactionAttributes describeDdl(Gtid gtid, DdlStatement statement, Catalog catalog)
      throws SQLException {
    List<TableName> tables = statement.getTables();
    boolean hasExpressions = mayHaveDefinition(tables, TableDefinition::hasExpressions);
    // An account statement that blocks this lookup also blocks those of assessDdl.
    String timeZone = inspector.readDdlTimeZone(statement, hasExpressions);
    DivergenceRisk risk =
        inspector.assessDdl(
            statement,
            hasExpressions,
            mayHaveDefinition(tables, TableDefinition::canChangeInRebuild));
    String tableOptions =
        statement.getQuery().isGeneratedCreateTable() && !tables.isEmpty()
            ? inspector.readTableOptions(tables.get(0))
            : null;
    if (!catalog.hasTableDefinitions()) {
      if (risk != null && risk != DivergenceRisk.IN_PLACE_REBUILD) {
        throw new UnsupportedTransactionException(
            gtid,
            "its result for "
                + tables
                + " can differ between copies, which only upgraded nodes can repair; repeat it once all three nodes of the shard run this release");
      }
    } else if (statement.getQuery().mayBeGeneratedCreateTable() && !tables.isEmpty()) {
      CompletableFuture<byte[]> correction = corrector.queueRead(statement);
      if (correction == null) {
        risk = DivergenceRisk.UNLOGGED_STATE;
      } else {
        corrections.put(gtid, correction);
      }
    }
    List<ColumnConversion> conversions =
        inspector.listConversions(
            new ColumnRedefinition(statement.getQuery(), catalogTracker.getCatalog()));
    catalogTracker.addStatement(gtid, statement);
    unsafePrograms.addStatement(statement);
    return new TransactionAttributes(
        limitTables(tables),
        timeZone,
        risk,
        corrections.containsKey(gtid),
        conversions == null ? null : tableMoves.addStatement(conversions),
        tableOptions,
        List.of());
  }

  private boolean mayHaveDefinition(List<TableName> tables, Predicate<TableDefinition> condition) {
    return catalogTracker.isStaleFor(tables)
        || tables.stream().map(catalogTracker.getCatalog()::getTableDefinition).anyMatch(condition);
  }

  private static @Nullable List<TableName> limitTables(Collection<TableName> tables) {
    return tables.size() > MAX_TABLE_COUNT ? null : List.copyOf(tables);
  }
}
