package io.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MultiReadCodecTest {
  private static final TableName TABLE = TableName.parse("shop.items");
  private static final List<Message.DefineTable> DEFINITIONS =
      List.of(
          new Message.DefineTable(0, TABLE),
          new Message.DefineTable(1, TABLE, List.of("order_id"), true));

  @Test
  void randomRequestsRoundTripAndCorruptOnesFailCleanly() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      int[] tableIds = random.ints(random.nextInt(1, 6), 0, 2).toArray();
      List<ReadRequest> requests =
          Arrays.stream(tableIds)
              .mapToObj(
                  id ->
                      id == 0
                          ? ReadRequest.of(
                              TABLE, random.longs(random.nextInt(4)).mapToObj(Key::of).toList())
                          : ReadRequest.ofWhere("shop.items", "order_id", random.nextLong()))
              .toList();
      List<HeldRow.Version> versions =
          random
              .longs(random.nextInt(ReadRequest.countKeys(requests) + 1))
              .mapToObj(bits -> bits < 0 ? null : new HeldRow.Version(-bits, bits, (int) bits))
              .toList();
      var read = new MultiReadCodec.MultiRead(Token.endOf(7, 3, round), round, requests, versions);
      ByteBuf frame = Unpooled.buffer();
      MultiReadCodec.writeRequest(frame, 9, read, tableIds);
      assertThat(decodeRequest(frame.copy())).isEqualTo(read);

      frame.setByte(random.nextInt(frame.readableBytes()), random.nextInt());
      try {
        assertThat(decodeRequest(frame).requests()).isNotEmpty();
      } catch (TidemarkException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
      }
    }
  }

  @Test
  void frameLimitAppliesToAllReadsTogether() {
    ReadRequest request = ReadRequest.ofWhere("shop.items", "name", "x".repeat(60_000));
    MultiReadCodec.checkRequests(Collections.nCopies(17, request));

    assertThatThrownBy(() -> MultiReadCodec.checkRequests(Collections.nCopies(18, request)))
        .hasMessageContaining("exceeds a limit");
  }

  @Test
  void heldVersionsAreOmittedIfTheyWouldExceedTheFrameLimit() {
    List<ReadRequest> requests =
        List.of(ReadRequest.of(TABLE, Collections.nCopies(60_000, Key.of(1))));
    MultiReadCodec.checkRequests(requests);
    var versions = Collections.nCopies(60_000, new HeldRow.Version(1, 2, 3));
    ByteBuf frame = Unpooled.buffer();

    MultiReadCodec.writeRequest(
        frame,
        9,
        new MultiReadCodec.MultiRead(Token.endOf(7, 3, 2), 0, requests, versions),
        new int[1]);

    assertThat(decodeRequest(frame))
        .isEqualTo(new MultiReadCodec.MultiRead(Token.endOf(7, 3, 2), 0, requests));
  }

  private static MultiReadCodec.MultiRead decodeRequest(ByteBuf frame) {
    return MultiReadCodec.readRequest(frame, id -> DEFINITIONS.get(id % 2));
  }
}
