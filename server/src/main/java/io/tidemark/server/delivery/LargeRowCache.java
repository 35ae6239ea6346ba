package io.tidemark.server.delivery;

import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The batches that have a large row. Each stays until another row needs its memory and no
 * connection is sending it, so subscribers share it for as long as it occupies memory. Thread-safe.
 */
final class LargeRowCache {
  private final LargeRowAdmission admission;
  private final MemoryAccount account;
  private final BatchCache batches;

  LargeRowCache(MemoryBudget memory) {
    admission = memory.getLargeRows();
    account = memory.getAccount("large_events", admission.getCapacityBytes());
    batches =
        new BatchCache(
            admission.getCapacityBytes(),
            batch -> batch.getArrays().forEach(account::releaseObject));
    admission.addEvictor(
        () ->
            batches.evictMatching(batch -> batch.getArrays().stream().noneMatch(memory::isShared)));
  }

  void addBatch(BatchKey key, EncodedBatch batch) {
    batch.getArrays().forEach(admission::handOffArray);
    batch.getArrays().forEach(account::retainArray);
    batches.addBatch(key.afterToken(), key.format(), batch);
  }

  @Nullable EncodedBatch findBatch(BatchKey key) {
    EncodedBatch batch = batches.findBatch(key);
    if (batch != null) {
      batch.getArrays().forEach(admission::handOffArray);
    }
    return batch;
  }
}
