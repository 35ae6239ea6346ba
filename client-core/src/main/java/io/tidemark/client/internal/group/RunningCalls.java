package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The handler calls of one shard that have not returned, from all of its epochs. Thread-safe. */
final class RunningCalls {
  /**
   * One call.
   *
   * @param event the call's event, or the first of its batch
   * @param end completes when the call has returned
   */
  record Call(Thread thread, ChangeEvent event, CompletableFuture<Void> end) {}

  private final Map<Thread, Call> callsByThread = new HashMap<>();

  /** Records that the current thread handles {@code event}. */
  synchronized Call startCall(ChangeEvent event) {
    Call call = new Call(Thread.currentThread(), event, new CompletableFuture<>());
    callsByThread.put(call.thread(), call);
    return call;
  }

  void finishCall(Call call) {
    synchronized (this) {
      callsByThread.remove(call.thread());
    }
    call.end().complete(null);
  }

  synchronized boolean isEmpty() {
    return callsByThread.isEmpty();
  }

  synchronized List<Call> listCalls() {
    return List.copyOf(callsByThread.values());
  }

  /** Interrupts {@code call} unless it has returned, after which its thread runs other calls. */
  synchronized void interruptCall(Call call) {
    if (call.equals(callsByThread.get(call.thread()))) {
      call.thread().interrupt();
    }
  }
}
