package io.tidemark.server.delivery;

import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import java.util.function.IntConsumer;

/** Counts the large frames that this process receives from nodes in its budget. Thread-safe. */
public final class UpstreamFrames implements FrameAllocator {
  private final LargeRowAdmission admission;
  private final MemoryAccount account;
  private final IntConsumer sizeCheck;

  /** Creates an allocator; {@code sizeCheck} throws for a frame length that is never admitted. */
  public UpstreamFrames(MemoryBudget memory, IntConsumer sizeCheck) {
    this.admission = memory.getLargeRows();
    this.account = getAccount(memory);
    this.sizeCheck = sizeCheck;
  }

  static MemoryAccount getAccount(MemoryBudget memory) {
    return memory.getAccount("upstream_frames", memory.getLargeRows().getCapacityBytes());
  }

  @Override
  public byte[] allocateFrame(int length) {
    if (length < MemoryBudget.LARGE_ARRAY_BYTES) {
      return new byte[length];
    }
    sizeCheck.accept(length);
    byte[] array = admission.allocateFrame(length);
    account.retainArray(array);
    return array;
  }

  @Override
  public void releaseFrame(byte[] array) {
    if (array.length >= MemoryBudget.LARGE_ARRAY_BYTES) {
      admission.handOffArray(array);
      account.releaseObject(array);
    }
  }
}
