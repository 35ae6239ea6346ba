package io.tidemark.mysql.binlog;

import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads a DDL transaction with its generated {@code CREATE TABLE} replaced. Not thread-safe. */
public final class CorrectedEventReader implements BinlogEventReader {
  private final BinlogEventReader events;
  private final UnaryOperator<byte[]> corrector;

  private CorrectedEventReader(BinlogEventReader events, UnaryOperator<byte[]> corrector) {
    this.events = events;
    this.corrector = corrector;
  }

  /**
   * Returns a reader of {@code events} with {@code statement}. If that is empty, the logged
   * statement gets {@code tableOptions}.
   */
  public static BinlogEventReader wrap(
      BinlogEventReader events, byte[] statement, @Nullable String tableOptions) {
    if (statement.length > 0) {
      return new CorrectedEventReader(events, logged -> statement);
    }
    return tableOptions == null
        ? events
        : new CorrectedEventReader(
            events, logged -> GeneratedStatements.addTableOptions(logged, tableOptions));
  }

  @Override
  public @Nullable BinlogEvent next() {
    return correctEvent(events.next());
  }

  @Override
  public @Nullable BinlogEvent nextPrefix() {
    return correctEvent(events.nextPrefix());
  }

  @Override
  public @Nullable EventStream getUnfinishedEvent() {
    return events.getUnfinishedEvent();
  }

  @Override
  public void close() {
    events.close();
  }

  private @Nullable BinlogEvent correctEvent(@Nullable BinlogEvent event) {
    if (event == null
        || event.getType() != EventType.QUERY
        || QueryEvent.parse(event).isTransactionControl()) {
      return event;
    }
    byte[] statement = corrector.apply(QueryEvent.parse(event).getStatementBytes());
    byte[] body = QueryEvent.correctBody(event, statement);
    byte[] array =
        ByteBuffer.allocate(BinlogEvent.HEADER_BYTES + body.length)
            .put(event.copyHeader())
            .put(body)
            .array();
    return new BinlogEvent(array, 0, body.length);
  }
}
