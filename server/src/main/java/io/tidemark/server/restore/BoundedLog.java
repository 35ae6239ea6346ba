package io.tidemark.server.restore;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.log.LoggedTransaction;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A log whose cursors stop at a position, so that the feed neither sends nor plans a later
 * transaction. Thread-safe.
 */
record BoundedLog(CommittedLog log, LongSupplier lastPosition) implements CommittedLog {
  @Override
  public LogCursor openCursor(long afterPosition) {
    LogCursor cursor = log.openCursor(afterPosition);
    return new LogCursor() {
      @Override
      public @Nullable LoggedTransaction poll() {
        return cursor.getPosition() < getLastPosition() ? cursor.poll() : null;
      }

      @Override
      public long getPosition() {
        return cursor.getPosition();
      }
    };
  }

  @Override
  public long getLastPosition() {
    return lastPosition.getAsLong();
  }

  @Override
  public long getFirstPosition() {
    return log.getFirstPosition();
  }

  @Override
  public long findLongestPrefix(GtidSet gtidSet) {
    return log.findLongestPrefix(gtidSet);
  }

  @Override
  public long findPosition(Gtid gtid) {
    return log.findPosition(gtid);
  }

  @Override
  public long findPositionBeforeTime(long timeMicros) {
    return log.findPositionBeforeTime(timeMicros);
  }

  @Override
  public @Nullable Genesis getGenesis() {
    return log.getGenesis();
  }

  @Override
  public @Nullable Catalog getCatalog() {
    throw createEndError();
  }

  @Override
  public LogPrefix getEnd() {
    throw createEndError();
  }

  @Override
  public List<LoggedTransaction> listPreparedTransactions() {
    throw createEndError();
  }

  private UnsupportedOperationException createEndError() {
    return new UnsupportedOperationException(
        "the state at position " + getLastPosition() + " is not kept");
  }
}
