package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReusableBufferTest {
  private record HeldBuffer(ByteBuf buffer, int content) {}

  @Example
  void releasedBufferIsReturnedAgain() {
    var reusable = new ReusableBuffer();
    ByteBuf first = reusable.acquireBuffer(UnpooledByteBufAllocator.DEFAULT, 64);
    first.release();
    assertThat(reusable.acquireBuffer(UnpooledByteBufAllocator.DEFAULT, 64)).isSameAs(first);
  }

  @Property(tries = 50, seed = "1")
  void heldBuffersKeepTheirContentAndNoneLeaks(@ForAll long seed) {
    var random = new Random(seed);
    var allocator = new UnpooledByteBufAllocator(true);
    var reusable = new ReusableBuffer();
    List<HeldBuffer> heldBuffers = new ArrayList<>();
    for (int step = 200; step >= 0; step--) {
      int capacityBytes = 64 << random.nextInt(2);
      ByteBuf buffer = reusable.acquireBuffer(allocator, capacityBytes);
      assertThat(buffer.writableBytes()).isEqualTo(capacityBytes);
      heldBuffers.add(new HeldBuffer(buffer.writeInt(step).writeZero(random.nextInt(80)), step));
      while (!heldBuffers.isEmpty() && (step == 0 || random.nextInt(3) > 0)) {
        HeldBuffer held = heldBuffers.remove(random.nextInt(heldBuffers.size()));
        assertThat(held.buffer().readInt()).isEqualTo(held.content());
        held.buffer().release();
      }
    }
    reusable.discardBuffer();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }
}
