package io.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CompressedEventsCodecTest {
  @Property(seed = "1", tries = 300)
  void frameRoundTripsInAnyBlocks(@ForAll Random random) {
    byte[] frame = RandomEvents.encodeFrame(RandomEvents.createEvents(random));

    assertThat(expandFrame(compressFrame(frame, frame.length, random))).isEqualTo(frame);
  }

  @Property(seed = "2", tries = 10)
  void truncatedFrameIsMalformed(@ForAll Random random) {
    byte[] frame = RandomEvents.encodeFrame(RandomEvents.createEvents(random));
    byte[] compressed = compressFrame(frame, frame.length, random);

    for (int length = 0; length < compressed.length; length++) {
      assertMalformed(Arrays.copyOf(compressed, length));
    }
  }

  @Example
  void corruptFrameExpandsToItsStatedLengthOrIsMalformed() {
    Random random = new Random(3);
    int rejectedCount = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] frame = RandomEvents.encodeFrame(RandomEvents.createEvents(random));
      try {
        byte[] mutated =
            RandomEvents.mutateFrame(compressFrame(frame, frame.length, random), random);
        byte[] expanded = expandFrame(mutated);
        assertThat(Unpooled.wrappedBuffer(expanded).readInt()).isEqualTo(expanded.length);
      } catch (TidemarkException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Example
  void blocksCannotExceedTheStatedLengthOrTheLimit() {
    byte[] largest = new byte[CompressedEventsCodec.MAX_EXPANDED_BYTES];
    byte[] tooLarge = new byte[largest.length + 1];
    Random random = new Random(4);

    assertThat(expandFrame(compressFrame(largest, largest.length, random))).hasSameSizeAs(largest);
    assertMalformed(compressFrame(tooLarge, tooLarge.length, random));
    for (int round = 0; round < 10; round++) {
      assertMalformed(compressFrame(tooLarge, largest.length, random));
    }
  }

  private static byte[] compressFrame(byte[] frame, int statedBytes, Random random) {
    ByteBuf output = Unpooled.buffer();
    CompressedEventsCodec.beginFrame(output, 1, statedBytes);
    int offset = Frames.HEADER_BYTES;
    while (offset < frame.length) {
      int endOffset = random.nextInt(offset, frame.length) + 1;
      byte[] block = Arrays.copyOfRange(frame, offset, endOffset);
      boolean isCompressed = random.nextBoolean();
      block = isCompressed ? Zstandard.compressBytes(block) : block;
      CompressedEventsCodec.writeBlock(output, block, 0, block.length, isCompressed);
      offset = endOffset;
    }
    Frames.endFrame(output, 0);
    return ByteBufUtil.getBytes(output);
  }

  private static byte[] expandFrame(byte[] frame) {
    return ByteBufUtil.getBytes(CompressedEventsCodec.expandFrame(Unpooled.wrappedBuffer(frame)));
  }

  private static void assertMalformed(byte[] frame) {
    assertThatThrownBy(() -> expandFrame(frame))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
  }
}
