package io.tidemark.testkit.workload;

import static io.tidemark.testkit.workload.BenchSchema.FIRST_AMOUNT_CENTS;
import static io.tidemark.testkit.workload.BenchSchema.FIRST_VERSION;

import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.ValueReader;
import org.jspecify.annotations.Nullable;

/**
 * Derives each order's {@code version} from the keys of one shard's events, so that a consumer of
 * the single-row workload can check answers without the events' rows. Not thread-safe.
 */
public final class OrderVersions {
  /** The result of {@link #readVersion} for a row that is no version of the order. */
  public static final long NO_VERSION = 0;

  private final int[] updateCounts;

  /** Creates the state before the first write to a table of {@code orderCount} orders. */
  public OrderVersions(int orderCount) {
    updateCounts = new int[orderCount];
  }

  /** Counts an event of {@code orderId} and returns the version that its write stored. */
  public long countEvent(long orderId) {
    // An order beyond the initial ones is inserted and never updated.
    return FIRST_VERSION + (orderId > updateCounts.length ? 0 : ++updateCounts[(int) orderId - 1]);
  }

  /** Returns the version of {@code row} if its id, amount and text are those of that version. */
  public static long readVersion(@Nullable Row row, long orderId) {
    if (row == null) {
      return NO_VERSION;
    }
    ValueReader reader = row.openReader();
    long id = BenchSchema.readLong(reader, 0);
    long version = BenchSchema.readLong(reader, 2);
    long amountCents = BenchSchema.readLong(reader, 0);
    boolean isValid =
        id == orderId
            && amountCents - FIRST_AMOUNT_CENTS == version - FIRST_VERSION
            && ContactColumns.ORDERS.matchesRow(row, orderId);
    return isValid ? version : NO_VERSION;
  }
}
