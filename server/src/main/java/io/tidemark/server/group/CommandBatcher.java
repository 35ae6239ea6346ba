package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects group commands into at most one log entry per {@link #LINGER_MS}, so that hundreds of
 * groups add few fsyncs in front of the writers' commits. Thread-safe.
 */
final class CommandBatcher {
  private static final long LINGER_MS = 25;
  private static final int MAX_BATCH_SIZE = 128;

  /** A batch ends with the command that reaches this size. */
  private static final int TARGET_BATCH_BYTES = 64 << 10;

  private static final int MAX_QUEUED_PER_GROUP = 4;

  /** The groups of one API key can fill half of the queue. */
  private static final int MAX_QUEUED_COUNT =
      2 * GroupService.MAX_GROUPS_PER_KEY * MAX_QUEUED_PER_GROUP;

  private record Submission(GroupCommand command, CompletableFuture<Boolean> result) {}

  private final Function<byte[], CompletableFuture<byte[]>> log;
  private final ScheduledExecutorService executor;
  private final Queue<Submission> queue = new ArrayDeque<>();
  private final Map<String, Integer> queuedCountsByGroup = new HashMap<>();
  private boolean isBatchPending;

  CommandBatcher(
      Function<byte[], CompletableFuture<byte[]>> log, ScheduledExecutorService executor) {
    this.log = log;
    this.executor = executor;
  }

  /** Commits {@code command} and yields whether it took effect. */
  synchronized CompletableFuture<Boolean> submitCommand(GroupCommand command) {
    if (queue.size() >= MAX_QUEUED_COUNT
        || queuedCountsByGroup.getOrDefault(command.group(), 0) >= MAX_QUEUED_PER_GROUP) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED, "too many queued changes for group '" + command.group() + "'");
    }
    Submission submission = new Submission(command, new CompletableFuture<>());
    queue.add(submission);
    queuedCountsByGroup.merge(command.group(), 1, Integer::sum);
    if (!isBatchPending) {
      scheduleBatch();
    }
    return submission.result();
  }

  private synchronized void scheduleBatch() {
    isBatchPending = !queue.isEmpty();
    if (isBatchPending) {
      executor.schedule(this::sendBatch, LINGER_MS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized List<Submission> removeBatch() {
    List<Submission> batch = new ArrayList<>();
    int batchBytes = 0;
    while (batch.size() < MAX_BATCH_SIZE && batchBytes < TARGET_BATCH_BYTES && !queue.isEmpty()) {
      Submission submission = queue.remove();
      batch.add(submission);
      batchBytes += Json.toBytes(submission.command()).length;
      queuedCountsByGroup.computeIfPresent(
          submission.command().group(), (group, count) -> count == 1 ? null : count - 1);
    }
    return batch;
  }

  private void sendBatch() {
    List<Submission> batch = removeBatch();
    CompletableFuture.completedFuture(batch.stream().map(Submission::command).toList())
        .thenApply(Json::toBytes)
        .thenCompose(log)
        .orTimeout(5, TimeUnit.SECONDS)
        .whenCompleteAsync((results, error) -> finishBatch(batch, results, error), executor);
  }

  private void finishBatch(List<Submission> batch, byte[] results, @Nullable Throwable error) {
    scheduleBatch();
    for (int index = 0; index < batch.size(); index++) {
      CompletableFuture<Boolean> result = batch.get(index).result();
      if (error == null) {
        result.complete(results[index] != 0);
      } else {
        result.completeExceptionally(
            TidemarkException.of(
                ErrorCode.UNAVAILABLE, "the outcome of the group change is unknown", error));
      }
    }
  }
}
