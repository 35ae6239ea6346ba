package io.tidemark.client.internal.routing;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the requests with which {@link NodeHealth} measures usable nodes. Not thread-safe. */
interface ProbeTransport {
  /**
   * The response to a probe.
   *
   * @param position the node's newest position; below the requested one after a timeout
   * @param waitNs how long the node waited for the requested position
   * @param load null if the node does not report it
   */
  record Result(long position, long waitNs, Message.@Nullable Load load) {}

  /**
   * Asks {@code node} to respond once it can deliver the events up to {@code token}.
   *
   * @param listener receives null if the request fails; never called before this method returns
   */
  void sendProbe(
      int node, Token token, Message.ClientReport report, Consumer<@Nullable Result> listener);

  /**
   * Passes to {@code listener} whether the node's MySQL showed {@code token} within the timeout.
   */
  void sendWait(int node, Token token, int timeoutMs, Consumer<Boolean> listener);
}
