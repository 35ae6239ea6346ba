package io.tidemark.testkit.check;

import java.util.Locale;

/** The guarantees that a run is checked against. */
public enum Promise {
  DURABILITY("An acknowledged write survives on every copy"),
  SAVED_EVENTS("Every event describes a saved write and is never retracted"),
  FRESH_READS("A token read returns that write or a newer one, or fails retryably"),
  EVENT_ORDER("Events arrive in commit order, without gaps"),
  FAULT_SAFETY("Events and reads during a fault are never wrong"),
  SHARD_ISOLATION("A fault in one shard does not delay another shard");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  /** Returns the promise as a sentence. */
  public String getDescription() {
    return description;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
