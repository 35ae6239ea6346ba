package io.tidemark.server.limit;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** References to arrays in a {@link MemoryAccount}. Thread-safe. */
public final class MemoryLease {
  /** A lease of no array. */
  public static final MemoryLease NONE = new MemoryLease(List.of(), array -> {});

  private final AtomicReference<List<byte[]>> arrays;
  private final Consumer<byte[]> releaser;

  MemoryLease(List<byte[]> arrays, Consumer<byte[]> releaser) {
    this.arrays = new AtomicReference<>(arrays);
    this.releaser = releaser;
  }

  /** Removes the references. Further calls do nothing. */
  public void release() {
    arrays.getAndSet(List.of()).forEach(releaser);
  }
}
