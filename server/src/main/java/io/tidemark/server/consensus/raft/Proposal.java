package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.log.ApplyResult;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** One entry on its way into the log. Thread-safe. */
final class Proposal implements Closure {
  private final byte[] payload;
  private final CompletableFuture<ApplyResult> result = new CompletableFuture<>();
  private volatile long appliedIndex = Long.MAX_VALUE;

  Proposal(byte[] payload) {
    this.payload = payload;
  }

  static TidemarkException createUnavailableError(String reason) {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, "cannot confirm the log append: " + reason);
  }

  CompletableFuture<ApplyResult> getResult() {
    return result;
  }

  int getSizeBytes() {
    return payload.length;
  }

  /** Returns the entry's index, or {@link Long#MAX_VALUE} until it has been applied. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  void submitTo(Node node, long term) {
    try {
      node.apply(new Task(ByteBuffer.wrap(payload), this, term));
    } catch (RuntimeException e) {
      fail("Raft has stopped");
    }
  }

  void complete(long index, ApplyResult applyResult) {
    appliedIndex = index;
    if (applyResult.isAccepted()) {
      result.complete(applyResult);
    } else {
      fail("entry " + index + " is invalid, because it does not continue the log");
    }
  }

  void fail(String reason) {
    result.completeExceptionally(createUnavailableError(reason));
  }

  /** JRaft calls this only for a failure. */
  @Override
  public void run(Status status) {
    fail(status.toString());
  }
}
