package io.tidemark.testkit.load;

import java.io.IOException;

/**
 * A process that generates part of a run's load. The coordinator calls the methods once each, in
 * the order of their declaration, from one thread at a time.
 */
public interface Worker extends AutoCloseable {
  /** Returns the load that this worker accepts. */
  WorkerRole getRole();

  /** Opens the writers' connections and the consumers' subscriptions. */
  void prepareRun(Assignment assignment) throws IOException, InterruptedException;

  /** Generates load and returns when the window has ended and every write has an outcome. */
  void runLoad(RunWindow window) throws IOException, InterruptedException;

  /** Waits until the consumers have reached the end markers and returns the result. */
  WorkerResult finishRun() throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
