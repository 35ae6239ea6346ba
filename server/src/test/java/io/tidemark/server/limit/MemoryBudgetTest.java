package io.tidemark.server.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long HEAP_BYTES = 32 << 20;

  private record Reference(MemoryAccount account, byte[] array, MemoryLease lease) {}

  private final AtomicLong nowNs = new AtomicLong();
  private final MemoryBudget budget =
      new MemoryBudget(HEAP_BYTES, Duration.ZERO, nowNs::get, new SimpleMeterRegistry());
  private final LargeRowAdmission largeRows = budget.getLargeRows();
  private final MemoryAccount sockets = budget.getAccount("sockets", HEAP_BYTES);

  @RepeatedTest(5)
  void countsEachArrayOncePerAccountAndOnceInAll(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    List<MemoryAccount> accounts = List.of(sockets, budget.getAccount("results", HEAP_BYTES));
    List<byte[]> arrays = random.ints(8, 1, 1000).mapToObj(byte[]::new).toList();
    List<Reference> references = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      if (random.nextInt(20) < references.size()) {
        MemoryLease lease = references.remove(random.nextInt(references.size())).lease();
        lease.release();
        lease.release();
      } else {
        MemoryAccount account = accounts.get(random.nextInt(accounts.size()));
        byte[] array = arrays.get(random.nextInt(arrays.size()));
        references.add(new Reference(account, array, account.leaseArrays(List.of(array))));
      }
      assertThat(budget.getUsedBytes()).isEqualTo(countDistinctBytes(references.stream()));
      assertThat(sockets.getUsedBytes())
          .isEqualTo(countDistinctBytes(references.stream().filter(r -> r.account() == sockets)));
    }
  }

  @Test
  void exhaustedAccountAdmitsOnlyObjectsThatItAlreadyHolds() {
    MemoryAccount results = budget.getAccount("results", 15_000);
    Object shared = new Object();
    assertThat(results.tryRetainObject(shared, 20_000)).isTrue();
    assertThat(budget.getAccount("results", 15_000).tryRetainObject(new Object(), 1)).isFalse();
    assertThat(results.tryRetainObject(shared, 20_000)).isTrue();
    results.releaseObject(shared);
    assertThat(results.isExhausted()).isTrue();
    results.releaseObject(shared);
    assertThat(results.tryAddBytes(15_001)).isFalse();
    assertThat(results.tryAddBytes(15_000)).isTrue();
  }

  @Test
  void exhaustedBudgetLeavesEachAccountAQuarter() {
    MemoryAccount results = budget.getAccount("results", 4000);
    sockets.addBytes(HEAP_BYTES / 2);
    assertThat(results.tryAddBytes(1000)).isTrue();
    assertThat(results.tryAddBytes(1)).isFalse();
    sockets.addBytes(-2000);
    assertThat(results.tryAddBytes(1)).isTrue();
  }

  @Test
  void admitsALargeRowOnceTheLastOneIsReleasedEvenIfItIsStillReachable() {
    byte[] row = new byte[5 << 20];
    MemoryLease lease = sockets.leaseArrays(List.of(row));
    assertOverloaded(() -> largeRows.acquirePermit(row.length));
    assertOverloaded(() -> largeRows.allocateFrame(row.length));
    lease.release();
    assertThat(largeRows.allocateFrame(row.length)).hasSameSizeAs(row);
  }

  @Test
  void abandonedHandoffExpires() {
    largeRows.allocateFrame(5 << 20);
    assertOverloaded(largeRows::awaitFreeMemory);
    nowNs.addAndGet(LargeRowAdmission.HANDOFF_NS);
    largeRows.awaitFreeMemory();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void evictsCachedRowsOnlyWhenARowDoesNotFit() {
    largeRows.addEvictor(sockets.leaseArrays(List.of(new byte[3 << 20]))::release);
    largeRows.acquirePermit(1 << 20);
    largeRows.releasePermit();
    assertThat(sockets.getUsedBytes()).isPositive();
    largeRows.acquirePermit(5 << 20);
    assertThat(sockets.getUsedBytes()).isZero();
    assertOverloaded(() -> largeRows.allocateEncoding(2 << 20));
    largeRows.releasePermit();
    assertThat(largeRows.allocateEncoding(2 << 20)).hasSize(2 << 20);
  }

  private static long countDistinctBytes(Stream<Reference> references) {
    return references.map(Reference::array).distinct().mapToLong(array -> array.length).sum();
  }

  private static void assertOverloaded(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            TidemarkException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }
}
