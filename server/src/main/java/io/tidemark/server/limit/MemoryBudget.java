package io.tidemark.server.limit;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Counts the memory that the requests, responses and large rows of one process hold, which together
 * may be half of its heap. An object in several accounts counts once. See
 * journal/decisions/memory-budget.md. Thread-safe.
 */
public final class MemoryBudget {
  /** The size from which an array delays or refuses further large rows. */
  public static final int LARGE_ARRAY_BYTES = 1 << 20;

  private final long capacityBytes;
  private final MeterRegistry registry;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong largeArrayBytes = new AtomicLong();
  private final Map<String, MemoryAccount> accountsByName = new ConcurrentHashMap<>();
  private final IdentityHashMap<Object, Integer> accountCounts = new IdentityHashMap<>();
  private final LargeRowAdmission largeRows;

  /** Creates the budget of this process's heap. */
  public MemoryBudget(MeterRegistry registry) {
    this(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(10), System::nanoTime, registry);
  }

  /** Creates a budget for which a large row waits up to {@code largeRowTimeout}. */
  public MemoryBudget(
      long heapBytes, Duration largeRowTimeout, LongSupplier clockNs, MeterRegistry registry) {
    this.capacityBytes = heapBytes / 2;
    this.registry = registry;
    this.largeRows = new LargeRowAdmission(this, heapBytes, largeRowTimeout, clockNs);
  }

  /** Returns the account {@code name}, which the first call creates with {@code capacityBytes}. */
  public MemoryAccount getAccount(String name, long capacityBytes) {
    return accountsByName.computeIfAbsent(
        name,
        unused -> {
          var account = new MemoryAccount(this, capacityBytes);
          Gauge.builder("tidemark.memory.used.bytes", account, MemoryAccount::getUsedBytes)
              .description("Memory that requests, responses and large rows hold")
              .tag("account", name)
              .register(registry);
          return account;
        });
  }

  public LargeRowAdmission getLargeRows() {
    return largeRows;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether several accounts retain {@code object}, so that one cannot free it. */
  public synchronized boolean isShared(Object object) {
    return accountCounts.getOrDefault(object, 0) > 1;
  }

  long getLargeArrayBytes() {
    return largeArrayBytes.get();
  }

  boolean isExhausted() {
    return usedBytes.get() >= capacityBytes;
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  /** Records that one more or one fewer account, by {@code difference}, retains {@code object}. */
  synchronized void changeAccountCount(Object object, long byteCount, int difference) {
    int accountCount = accountCounts.merge(object, difference, Integer::sum);
    if (accountCount == 0) {
      accountCounts.remove(object);
    }
    if (accountCount == 0 || accountCount == difference) {
      addBytes(difference * byteCount);
      if (object instanceof byte[] && byteCount >= LARGE_ARRAY_BYTES) {
        largeArrayBytes.addAndGet(difference * byteCount);
      }
    }
  }
}
