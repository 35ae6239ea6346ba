package io.tidemark.server.stream;

/** Produces the events of one subscription. Non-blocking and not thread-safe. */
public interface EventReader extends AutoCloseable {
  /**
   * Adds about {@code maxBytes} of available events to the empty {@code delivery}, and sets its
   * resume position.
   *
   * @throws io.tidemark.protocol.TidemarkException if the subscription cannot continue
   */
  void readEvents(Delivery delivery, int maxBytes);

  @Override
  default void close() {}
}
