package io.tidemark.mysql.binlog;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a DDL transaction with its generated {@code CREATE TABLE} replaced. Not thread-safe. */
public final class CorrectedEventReader implements BinlogEventReader {
  private final BinlogEventReader events;
  private final byte[] statement;

  private CorrectedEventReader(BinlogEventReader events, byte[] statement) {
    this.events = events;
    this.statement = statement;
  }

  /**
   * Returns a reader of {@code events} with {@code statement}, or {@code events} if it is empty.
   */
  public static BinlogEventReader wrap(BinlogEventReader events, byte[] statement) {
    return statement.length == 0 ? events : new CorrectedEventReader(events, statement);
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
    byte[] body = QueryEvent.correctBody(event, statement);
    byte[] array =
        ByteBuffer.allocate(BinlogEvent.HEADER_BYTES + body.length)
            .put(event.copyHeader())
            .put(body)
            .array();
    return new BinlogEvent(array, 0, body.length);
  }
}
