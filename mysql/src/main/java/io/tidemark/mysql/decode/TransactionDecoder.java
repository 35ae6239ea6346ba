package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.row.TableMapCache;
import io.tidemark.mysql.catalog.Catalog;

/**
 * Decodes the binlog events of a transaction into changes. The changes depend only on the events
 * and the catalog. Not thread-safe: it caches table maps, so keep one for each thread. Several of
 * its readers may be open at once.
 */
public final class TransactionDecoder {
  private final TableMapCache tableMaps = new TableMapCache();
  private final ValueDecoder valueDecoder = new ValueDecoder();
  private final Runnable fallbackListener;

  public TransactionDecoder() {
    this(() -> {});
  }

  /**
   * Runs {@code fallbackListener} once for each reader that uses {@link
   * ChangeReader#enableFallback}.
   */
  public TransactionDecoder(Runnable fallbackListener) {
    this.fallbackListener = fallbackListener;
  }

  /**
   * Returns a reader of the changes in {@code events}, which it closes when it is closed.
   *
   * @param events one transaction; for XA COMMIT, the prepared transaction
   * @param catalog the catalog at the time when {@code events} were logged
   */
  public ChangeReader openChanges(BinlogEventReader events, Catalog catalog) {
    return new ChangeReader(events, catalog, tableMaps, valueDecoder, fallbackListener);
  }

  /**
   * Returns the number of changes that {@link #openChanges} gives, and closes {@code events}. It
   * converts no values except in tables that a cascading foreign key references.
   */
  public long countChanges(BinlogEventReader events, Catalog catalog) {
    try (ChangeReader reader = openChanges(events, catalog)) {
      return reader.countChanges();
    }
  }
}
