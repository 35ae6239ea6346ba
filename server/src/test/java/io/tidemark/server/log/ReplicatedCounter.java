package io.tidemark.server.log;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the commands that it applies, so a lost or repeated one shows. Thread-safe. */
public final class ReplicatedCounter implements ReplicatedState {
  public static final String NAME = "counter";

  private final AtomicLong count = new AtomicLong();

  public long getCount() {
    return count.get();
  }

  @Override
  public byte[] applyCommand(byte[] command) {
    count.incrementAndGet();
    return saveSnapshot();
  }

  @Override
  public byte[] saveSnapshot() {
    return ByteBuffer.allocate(Long.BYTES).putLong(count.get()).array();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    count.set(ByteBuffer.wrap(snapshot).getLong());
  }
}
