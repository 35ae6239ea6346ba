package io.tidemark.server.consensus;

/** Why a node's {@code term} as the primary ended. Immutable. */
public record Demotion(long term, String reason) {
  private static final int MAX_REASON_LENGTH = 200;

  /** Truncates {@code reason}, which each status response repeats. */
  public Demotion {
    int[] codePoints = reason.codePoints().limit(MAX_REASON_LENGTH).toArray();
    reason = new String(codePoints, 0, codePoints.length);
  }
}
