package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.read.TestShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class RecentEventsTest {
  private static final List<EventFormat> FORMATS =
      List.of(EventFormat.BINARY, EventFormat.forCompact(false), EventFormat.forCompact(true));

  private final List<ChangeEvent> log = new ArrayList<>();
  private final UUID serverUuid = new UUID(1, 2);
  private RecentEvents events;

  @RepeatedTest(3)
  void readersOfAnyFormatAndLagReceiveEachEventAcrossMerges(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    startEvents(64 << 20);
    List<Reader> readers = new ArrayList<>();
    for (int step = 0; step < 1_500; step++) {
      appendBatch(random.nextInt(5), random.nextInt(100) == 0 ? 70_000 : 200);
      if (step % 100 == 0) {
        readers.add(new Reader(FORMATS.get(readers.size() % 3), random.nextInt(log.size() + 1)));
      }
      readers.get(random.nextInt(readers.size())).readEvents(1 + random.nextInt(20_000));
    }

    for (Reader reader : readers) {
      reader.readEvents(Integer.MAX_VALUE);
      assertThat(reader.position).isEqualTo(log.size());
    }
  }

  @Test
  void smallBatchesAreRetainedInFewArraysWithoutAGap() {
    startEvents(1 << 20);
    for (int step = 0; step < 10_000; step++) {
      appendBatch(1, 200);
    }
    int start = 0;
    while (!events.coversToken(createToken(start))) {
      start++;
    }

    List<byte[]> arrays = new ArrayList<>();
    Delivery delivery = new Reader(EventFormat.forCompact(false), start).poll(Integer.MAX_VALUE);
    delivery.forEachRange((array, offset, length) -> arrays.add(array));

    assertThat(delivery.getEventCount()).isEqualTo(log.size() - start).isGreaterThan(2_500);
    assertThat(arrays).hasSizeLessThan(delivery.getEventCount() / 10);
  }

  @Test
  void onlyACurrentClientThatHasFallenBehindIsRefusedInsteadOfRelayed() {
    startEvents(64 << 10);
    appendBatch(2 * EventSource.MAX_LIVE_LAG, 1);
    appendBatch(1, 1);

    EventFormat compact = EventFormat.forCompact(false);
    assertThat(catchErrorCode(new Reader(compact, 0))).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(catchErrorCode(new Reader(compact, log.size() - EventSource.MAX_LIVE_LAG)))
        .isEqualTo(ErrorCode.POSITION_EXPIRED);
    assertThat(catchErrorCode(new Reader(EventFormat.BINARY, 0)))
        .isEqualTo(ErrorCode.POSITION_EXPIRED);
  }

  private static ErrorCode catchErrorCode(Reader reader) {
    return catchThrowableOfType(TidemarkException.class, () -> reader.poll(1)).getCode();
  }

  private void startEvents(long maxBytes) {
    events = new RecentEvents(maxBytes, null);
    appendBatch(0, 0);
  }

  private void appendBatch(int eventCount, int valueLength) {
    int start = log.size();
    for (int position = start + 1; position <= start + eventCount; position++) {
      Row before = Row.of(TestShard.SCHEMA, position, "x".repeat(valueLength));
      Row after = Row.of(TestShard.SCHEMA, position, "x".repeat(valueLength) + position);
      log.add(
          new ChangeEvent(
              new Token(TestShard.HISTORY_ID, 0, position, 0),
              Operation.UPDATE,
              TestShard.TABLE,
              TestShard.SCHEMA,
              after.getKey(),
              before,
              after,
              null,
              new TransactionInfo(serverUuid + ":" + position, position, 1)));
    }
    events.appendBatch(
        new EventBatch(List.copyOf(log.subList(start, log.size())), createToken(log.size()), null));
  }

  private static Token createToken(long position) {
    return Token.endOf(TestShard.HISTORY_ID, 0, position);
  }

  private final class Reader {
    private final EventFormat format;
    private final EventReader source;
    private int position;

    Reader(EventFormat format, int position) {
      this.format = format;
      this.position = position;
      Token token = createToken(position);
      var request =
          new StreamRequest(StartPosition.after(token), Set.of(), TestShard.PRINCIPAL, format);
      source = events.openReader(request, token, () -> {});
    }

    Delivery poll(int maxBytes) {
      Delivery delivery = new Delivery(createToken(position));
      source.readEvents(delivery, maxBytes);
      return delivery;
    }

    void readEvents(int maxBytes) {
      for (ChangeEvent event : poll(maxBytes).decodeEvents()) {
        ChangeEvent expected = log.get(position++);
        assertThat(event).isEqualTo(format.isKeysOnly() ? expected.withoutRows() : expected);
      }
    }
  }
}
