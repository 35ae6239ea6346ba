package io.tidemark.server.delivery;

import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.Principal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a subscription to one shard. Immutable and thread-safe.
 *
 * @param tables the tables to deliver; empty for all that {@code principal} may read
 * @param summarizesLargeTransactions whether a {@link LargeTransaction}'s summary replaces its
 *     events
 * @param quotaKeyName the API key for which a snapshot counts
 * @param selection the rows and columns of exactly {@code tables}, or null for all of them
 */
public record StreamRequest(
    StartPosition from,
    Set<TableName> tables,
    Principal principal,
    EventFormat format,
    boolean summarizesLargeTransactions,
    String quotaKeyName,
    @Nullable Selection selection) {
  /** Creates a request for all events. */
  public StreamRequest(
      StartPosition from, Set<TableName> tables, Principal principal, EventFormat format) {
    this(from, tables, principal, format, false, principal.getName(), null);
  }

  /** Returns this request with {@code newSelection}. */
  public StreamRequest withSelection(@Nullable Selection newSelection) {
    return new StreamRequest(
        from, tables, principal, format, summarizesLargeTransactions, quotaKeyName, newSelection);
  }

  /** Returns whether {@code start} starts or resumes a snapshot. */
  public static boolean isSnapshot(StartPosition start) {
    return start == StartPosition.Named.SNAPSHOT || start instanceof StartPosition.AfterCursor;
  }
}
