package io.tidemark.server.role;

import org.jspecify.annotations.Nullable;

/**
 * The status attribute {@code TERM:REASON}, in which a former primary reports why its term ended.
 * Thread-safe.
 */
public final class Demotion {
  public static final String ATTRIBUTE_NAME = "demotion";

  private static final int MAX_REASON_LENGTH = 200;

  private Demotion() {}

  static String formatAttribute(long term, String reason) {
    int[] codePoints = reason.codePoints().limit(MAX_REASON_LENGTH).toArray();
    return term + ":" + new String(codePoints, 0, codePoints.length);
  }

  /** Returns null unless {@code attribute} reports the end of {@code term}. */
  public static @Nullable String findReason(String attribute, long term) {
    String prefix = term + ":";
    return attribute.startsWith(prefix) ? attribute.substring(prefix.length()) : null;
  }
}
