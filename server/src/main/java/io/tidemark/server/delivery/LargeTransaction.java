package io.tidemark.server.delivery;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a transaction that is too large for one batch, so that only the subscribers of its
 * tables wait for its events. Immutable and thread-safe.
 *
 * @param tables a superset of the tables of its events, or null if that is unknown
 * @param source null on a gateway, which has no log
 */
public record LargeTransaction(
    @Nullable List<TableName> tables, @Nullable LoggedTransaction source) {
  static LargeTransaction of(LoggedTransaction source) {
    return new LargeTransaction(
        source.getKind() == TransactionKind.DDL ? null : source.getTables(), source);
  }

  /** Returns whether {@code filter} is known to accept none of its events. */
  public boolean isRejectedBy(EventFilter filter) {
    return tables != null && tables.stream().noneMatch(filter::acceptsRowsOf);
  }

  /** Returns the transaction of which the live {@code events} are the summary, or null. */
  public static @Nullable LargeTransaction parseSummary(List<ChangeEvent> events) {
    return events.isEmpty() || events.get(0).transaction().eventCount() > 0
        ? null
        : new LargeTransaction(events.stream().map(ChangeEvent::table).toList(), null);
  }

  /**
   * Returns one undetermined cascade per table, with an event count of 0, which no other live event
   * has. The result is empty if the tables are unknown.
   */
  List<ChangeEvent> createSummary(Token endToken) {
    List<ChangeEvent> events = new ArrayList<>();
    if (tables != null && source != null) {
      var info =
          new TransactionInfo(source.getGtid().toString(), source.getCommitTimeMicros() / 1000, 0);
      for (TableName table : tables) {
        var token =
            new Token(endToken.historyId(), endToken.shard(), endToken.position(), events.size());
        events.add(
            new ChangeEvent(token, Operation.CASCADE, table, null, null, null, null, null, info)
                .toUndeterminedCascade());
      }
    }
    return events;
  }
}
