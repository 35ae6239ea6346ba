package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.StreamedBody;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.catalog.Catalog;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a logged transaction into events from which a stock applier reproduces the primary's rows.
 * The result is a function of the events, the catalog and the options, and memory does not grow
 * with the size of a transaction or row. docs/replication.md lists the rules. Not thread-safe: it
 * caches table maps, so keep one for each thread.
 */
public final class TransactionRewriter {
  private final TableMapCache tableMapCache = new TableMapCache();
  private final boolean splitsAllStatements;
  private final StreamTarget target;

  /** Creates a rewriter that copies the rows events of ordinary transactions. */
  public TransactionRewriter() {
    this(false, StreamTarget.NODE);
  }

  private TransactionRewriter(boolean splitsAllStatements, StreamTarget target) {
    this.target = target;
    this.splitsAllStatements = splitsAllStatements;
  }

  /** Creates a rewriter that makes every rows event a statement with its own table map. */
  public static TransactionRewriter createSplittingStatements() {
    return new TransactionRewriter(true, StreamTarget.NODE);
  }

  /** Creates a rewriter whose events are for {@code target}. */
  public static TransactionRewriter createFor(StreamTarget target) {
    return new TransactionRewriter(false, target);
  }

  /** Analyzes one transaction, and closes {@code events}. */
  public TransactionAnalysis analyzeTransaction(BinlogEventReader events, Catalog catalog) {
    try (events) {
      return new TransactionAnalyzer(catalog, tableMapCache).analyzeEvents(events);
    } catch (IllegalArgumentException e) {
      throw new BinlogFormatException("Cannot analyze a transaction: " + e.getMessage(), e);
    }
  }

  /**
   * Writes the events that follow the GTID event, uncompressed. The events from {@code XA START} to
   * {@code XA PREPARE} become an ordinary transaction, which belongs at the {@code XA COMMIT}.
   *
   * @param source opens the transaction's events; it is called again to copy large values
   * @param analysis the result of {@link #analyzeTransaction} for the same events and catalog
   */
  public void rewriteTransaction(
      Supplier<BinlogEventReader> source,
      Catalog catalog,
      TransactionAnalysis analysis,
      RewriteOptions options,
      BinlogEventSink sink)
      throws IOException {
    boolean rewritesRows =
        splitsAllStatements
            || analysis.needsRewrite()
            || options.affectsAny(analysis.tables(), catalog);
    try (BinlogEventReader events = source.get();
        RowsRewriter rows =
            rewritesRows
                ? new RowsRewriter(source, tableMapCache, catalog, analysis, options, target, sink)
                : null) {
      String timeZone = options.timeZone();
      long eventIndex = 0;
      boolean hasQuery = false;
      for (BinlogEvent event = events.nextPrefix(); event != null; event = events.nextPrefix()) {
        int type = event.getType();
        if (!hasQuery && (type == EventType.TABLE_MAP || EventType.isRows(type))) {
          // MySQL omits BEGIN after a transaction that ended with a savepoint under LOCK TABLES.
          sink.writeQuery(event.copyHeader(), "BEGIN");
          hasQuery = true;
        }
        if (type == EventType.QUERY) {
          hasQuery = true;
          if (rows != null) {
            rows.addCreatedTable(event);
          }
          writeQuery(event, timeZone, options, sink);
          timeZone = null; // CREATE TABLE ... SELECT keeps the zone of its BEGIN.
        } else if (type == EventType.XA_PREPARE) {
          sink.writeEvent(copyHeaderAs(event, EventType.XID), new byte[Long.BYTES]);
        } else if (rows != null && type == EventType.TABLE_MAP) {
          rows.addTableMap(event);
        } else if (rows != null && EventType.isRows(type)) {
          rows.rewriteEvent(event, events.getUnfinishedEvent(), eventIndex);
        } else if (!EventType.isGtid(type) && type != EventType.ROWS_QUERY) {
          copyEvent(event, events.getUnfinishedEvent(), sink);
        }
        eventIndex++;
      }
    }
  }

  static byte[] copyHeaderAs(BinlogEvent event, int type) {
    byte[] header = event.copyHeader();
    header[BinlogEvent.TYPE_OFFSET] = (byte) type;
    return header;
  }

  private static void writeQuery(
      BinlogEvent event, @Nullable String timeZone, RewriteOptions options, BinlogEventSink sink)
      throws IOException {
    QueryEvent.Control control =
        QueryEvent.isBegin(event) ? QueryEvent.Control.BEGIN : QueryEvent.parse(event).getControl();
    // The log has no ROLLBACK TO, so every savepoint is unused.
    if (control != QueryEvent.Control.SAVEPOINT && control != QueryEvent.Control.XA_END) {
      String newStatement = control == QueryEvent.Control.XA_START ? "BEGIN" : null;
      byte[] body = QueryEvent.rewriteBody(event, timeZone, newStatement);
      // A quarantined table can have orphans, on which a copying ALTER TABLE would fail.
      if (control == QueryEvent.Control.NONE && !options.quarantinedTables().isEmpty()) {
        QueryEvent.disableForeignKeyChecks(body);
      }
      sink.writeEvent(event.copyHeader(), body);
    }
  }

  private static void copyEvent(
      BinlogEvent event, @Nullable EventStream remainder, BinlogEventSink sink) throws IOException {
    if (remainder == null) {
      sink.beginEvent(event.copyHeader(), event.getBodyLength());
      sink.writeBody(event.getArray(), event.getBodyOffset(), event.getBodyLength());
    } else {
      sink.beginEvent(event.copyHeader(), remainder.getBodyLength());
      LargeValueCopier.copyBytes(
          new StreamedBody(new ByteCursor(event), remainder), remainder.getBodyLength(), sink);
    }
    sink.endEvent();
  }
}
