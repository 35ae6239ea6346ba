package io.tidemark.protocol;

import java.util.Locale;

/** A node's role as clients see it. {@link #toString()} returns the lower-case JSON name. */
public enum NodeRole {
  /** Accepts writes. */
  PRIMARY,
  /** Answers reads. */
  REPLICA,
  /** Runs, but answers no consumer. */
  RECOVERING,
  /** Does not respond. */
  DOWN;

  /** Parses the result of {@link #toString()}, or throws {@link IllegalArgumentException}. */
  public static NodeRole parse(String text) {
    return valueOf(text.toUpperCase(Locale.ROOT));
  }

  /** Returns whether a node in this role serves events and reads. */
  public boolean isServing() {
    return this == PRIMARY || this == REPLICA;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
