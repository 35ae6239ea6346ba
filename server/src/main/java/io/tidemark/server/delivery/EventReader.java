package io.tidemark.server.delivery;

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

  /** Returns this reader with {@code action} added to its {@link #close}. */
  default EventReader withCloseAction(Runnable action) {
    EventReader reader = this;
    return new EventReader() {
      @Override
      public void readEvents(Delivery delivery, int maxBytes) {
        reader.readEvents(delivery, maxBytes);
      }

      @Override
      public void close() {
        action.run();
        reader.close();
      }
    };
  }
}
