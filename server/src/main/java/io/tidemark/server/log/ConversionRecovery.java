package io.tidemark.server.log;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.ddl.ColumnRedefinition;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the conversions that an earlier release omitted from its log entries and checkpoints.
 * Stateless.
 */
public final class ConversionRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConversionRecovery.class);

  private ConversionRecovery() {}

  /** Returns the logged conversions of {@code ddl}, or else those that its text allows. */
  public static List<ColumnConversion> readConversions(LoggedTransaction ddl) {
    List<ColumnConversion> logged = ddl.getInfo().attributes().conversions();
    if (logged != null) {
      return logged;
    }
    QueryEvent query;
    try (BinlogEventReader events = ddl.openEvents()) {
      query = QueryEvent.parse(events.readNextQuery());
      if (query.isTransactionControl()) {
        query = QueryEvent.parse(events.readNextQuery()); // BEGIN precedes CREATE TABLE ... SELECT.
      }
    }
    return new ColumnRedefinition(query, ddl.getCatalog()).listPossibleConversions();
  }

  /** Returns whether the summary of {@code next} can lack a conversion after {@code base}. */
  static boolean needsReplay(LogState base, LogState next) {
    return !next.conversions().isCompleteAfter(base.getPosition());
  }

  /** Returns {@code next} with the conversions of {@code base} and of all DDL between the two. */
  static LogState advanceBase(
      LogState base, LogState next, SegmentStore store, EntryReader entryReader) {
    NavigableMap<Long, List<ColumnConversion>> statements =
        next.conversions().getEntries().stream()
            .filter(entry -> entry.position() > base.getPosition())
            .collect(
                Collectors.groupingBy(
                    ConversionSummary.LoggedConversion::position,
                    TreeMap::new,
                    Collectors.mapping(
                        ConversionSummary.LoggedConversion::conversion, Collectors.toList())));
    if (needsReplay(base, next)) {
      try {
        replayStatements(new LogReplayer(base, entryReader), next.getIndex(), store, statements);
      } catch (IOException | RuntimeException e) {
        // Retention must be able to delete a corrupt segment.
        LOGGER.warn(
            "Cannot search entries {} to {} for DDL", base.getIndex() + 1, next.getIndex(), e);
        if (next.conversions().getEntries().size() == ConversionSummary.MAX_ENTRY_COUNT) {
          return next; // Only its summary records the evictions within this range.
        }
      }
    }
    ConversionSummary summary = base.conversions();
    for (var statement : statements.entrySet()) {
      summary = summary.extendBy(statement.getKey(), statement.getValue());
    }
    return next.withConversions(summary.withOmissionsOf(next.conversions()));
  }

  private static void replayStatements(
      LogReplayer replayer,
      long lastIndex,
      SegmentStore store,
      NavigableMap<Long, List<ColumnConversion>> statements)
      throws IOException {
    while (replayer.getNextIndex() <= lastIndex) {
      List<StoredEntry> entries = store.readEntries(replayer.getNextIndex());
      if (entries.isEmpty()) {
        throw new IOException("the store lacks entry " + replayer.getNextIndex());
      }
      for (StoredEntry entry : entries) {
        if (entry.index() <= lastIndex) {
          replayer.applyEntry(entry, next -> addStatement(next.transaction(), statements));
        }
      }
    }
  }

  private static void addStatement(
      LoggedTransaction transaction, NavigableMap<Long, List<ColumnConversion>> statements) {
    if (transaction.getKind() != TransactionKind.DDL) {
      return;
    }
    List<ColumnConversion> conversions = readConversions(transaction);
    // An earlier release's DROP TABLE and TRUNCATE TABLE would only evict other entries.
    if (transaction.getInfo().attributes().conversions() != null
        || !conversions.stream()
            .allMatch(
                next ->
                    next.releasesName()
                        || next.effect() == Effect.TABLE_REMOVED
                        || next.effect() == Effect.EMPTIED)) {
      statements.put(transaction.getPosition(), conversions);
    }
  }
}
