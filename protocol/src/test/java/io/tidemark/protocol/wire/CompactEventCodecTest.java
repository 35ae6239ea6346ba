package io.tidemark.protocol.wire;

import static io.tidemark.protocol.wire.RandomEvents.TABLE;
import static io.tidemark.protocol.wire.RandomEvents.TOKEN;
import static io.tidemark.protocol.wire.RandomEvents.createEvents;
import static io.tidemark.protocol.wire.RandomEvents.decodeFrame;
import static io.tidemark.protocol.wire.RandomEvents.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CompactEventCodecTest {
  private static final TableSchema SCHEMA = RandomEvents.SCHEMAS.get(0);
  private static final int HEARTBEAT_BYTES = encodeFrame(List.of()).length;

  @Property(seed = "1", tries = 2000)
  void eventsRoundTrip(@ForAll Random random) {
    List<ChangeEvent> events = createEvents(random);

    assertThat(decodeFrame(encodeFrame(events))).isEqualTo(events);
  }

  @Property(seed = "2", tries = 20)
  void truncatedFrameYieldsLeadingEventsOrAProtocolError(@ForAll Random random) {
    List<ChangeEvent> events = createEvents(random);
    byte[] frame = encodeFrame(events);
    int decodedCount = 0;
    for (int length = 0; length < frame.length; length++) {
      try {
        assertThat(decodeFrame(Arrays.copyOf(frame, length)))
            .isEqualTo(events.subList(0, decodedCount++));
      } catch (TidemarkException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
      }
    }
    assertThat(decodedCount).isEqualTo(events.size());
  }

  @Example
  void corruptFrameFailsWhenDecodedAndNeverWhenARowIsRebuilt() {
    Random random = new Random(3);
    int rejectedCount = 0;
    for (int round = 0; round < 1000; round++) {
      byte[] frame = encodeFrame(createEvents(random));
      for (int count = 0; count < 30; count++) {
        List<ChangeEvent> events = List.of();
        try {
          events = decodeFrame(RandomEvents.mutateFrame(frame, random));
        } catch (TidemarkException e) {
          assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
          rejectedCount++;
        }
        events.stream()
            .map(ChangeEvent::before)
            .filter(Objects::nonNull)
            .forEach(row -> assertThat(row.toByteArray().length).isLessThan(frame.length + 8));
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Example
  void updateOfTwoIntegersInAWideRowAddsLittleToOneRow() {
    String half = new Random(4).ints(250).boxed().toList().toString();
    Row before = Row.of(SCHEMA, 1, "note", 99, "{\"a\": 9, " + half + "\"b\": 100, " + half + "}");
    Row changedColumn = Row.of(SCHEMA, 1, "memo", 100_000, before.getString("document"));
    Row changedDocument =
        Row.of(SCHEMA, 1, "note", 99, "{\"a\": 10, " + half + "\"b\": 7, " + half + "}");

    for (Row after : List.of(changedColumn, changedDocument)) {
      ChangeEvent event = createEvent(Operation.UPDATE, before, after);
      byte[] frame = encodeFrame(List.of(event));

      assertThat(after.getLength()).isGreaterThan(5_000);
      assertThat(frame.length - HEARTBEAT_BYTES - after.getLength()).isLessThan(70);
      assertThat(decodeFrame(frame)).containsExactly(event);
    }
  }

  @Example
  void onlyTheKeyOfAReceivedInsertOrUpdateHoldsARow() {
    Row row = Row.of(SCHEMA, 1, "note", 2, null);
    for (Operation operation : Operation.values()) {
      ChangeEvent built = createEvent(operation, null, row);
      ChangeEvent received = decodeFrame(encodeFrame(List.of(built))).get(0);
      ChangeEvent keyOnly = decodeFrame(encodeFrame(List.of(built.withoutRows()))).get(0);
      boolean isHeld = operation == Operation.CREATE || operation == Operation.UPDATE;

      assertThat(findHeldRows(TOKEN, TABLE, received.key()))
          .isEqualTo(
              isHeld
                  ? List.of(new HeldRow(row, new HeldRow.Version(SCHEMA.getFingerprint(), 7, 3)))
                  : List.of());
      assertThat(received.after()).isEqualTo(row);
      assertThat(findHeldRows(TOKEN, TABLE, built.key())).isEmpty();
      assertThat(findHeldRows(TOKEN, TABLE, keyOnly.key())).isEmpty();
    }
  }

  @Example
  void rowIsHeldOnlyForItsOwnHistoryShardAndTable() {
    Row row = Row.of(SCHEMA, 1, "note", 2, null);
    ChangeEvent event =
        decodeFrame(encodeFrame(List.of(createEvent(Operation.CREATE, null, row)))).get(0);
    Key key = event.key();

    assertThat(findHeldRows(Token.endOf(1, TOKEN.shard(), 9), TABLE, key)).isEmpty();
    assertThat(findHeldRows(Token.endOf(TOKEN.historyId(), 1, 9), TABLE, key)).isEmpty();
    assertThat(findHeldRows(TOKEN, new TableName("shop", "items"), key)).isEmpty();
    assertThat(HeldRow.findHeldRows(TOKEN, List.of(ReadRequest.ofWhere(TABLE, key)))).isEmpty();

    RowOrigin.replaceRow(key, Row.of(SCHEMA, 1, "forged", 2, null));
    assertThat(findHeldRows(TOKEN, TABLE, key).get(0).row()).isSameAs(event.after());
    RowOrigin.replaceRow(key, row);
    assertThat(findHeldRows(TOKEN, TABLE, key).get(0).row()).isSameAs(row);
  }

  private static List<HeldRow> findHeldRows(Token token, TableName table, Key key) {
    return HeldRow.findHeldRows(token, List.of(ReadRequest.of(table, List.of(key))));
  }

  private static ChangeEvent createEvent(Operation operation, Row before, Row after) {
    var transaction =
        new TransactionInfo("3e11fa47-71ca-11e1-9e33-c80aa9429562:123456", 1_800_000_000_000L, 4);
    Token token = new Token(TOKEN.historyId(), TOKEN.shard(), 7, 3);
    return new ChangeEvent(
        token, operation, TABLE, SCHEMA, after.getKey(), before, after, null, transaction);
  }
}
