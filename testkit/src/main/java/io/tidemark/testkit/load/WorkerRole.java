package io.tidemark.testkit.load;

import java.util.Locale;

/** The kinds of load that a worker generates. */
public enum WorkerRole {
  WRITER,
  CONSUMER,
  BOTH;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
