package io.tidemark.server.observer;

import java.util.Comparator;
import java.util.List;

/**
 * What {@code nodes promote} needs to know of an observer. Immutable.
 *
 * @param forkTerm the term of the last fork in its log, or 0
 * @param position the position of the last transaction in its log
 * @param liveVoterIds the voters that respond to it
 */
public record PromotionReport(
    String nodeId, DataState dataState, long forkTerm, long position, List<String> liveVoterIds) {
  public static final String PATH = "/v1/admin/observers/promotion";

  /** Puts the latest log last. A fork reuses positions, so the position alone cannot decide. */
  public static final Comparator<PromotionReport> LOG_ORDER =
      Comparator.comparingLong(PromotionReport::forkTerm)
          .thenComparingLong(PromotionReport::position);

  /** Whether a shard can continue from the observer's MySQL data and log. */
  public enum DataState {
    /** Its MySQL server has yet to start. */
    UNKNOWN,
    USABLE,
    /** Its log does not continue its MySQL data, as before the end of a clone. */
    INCOMPLETE,
    /** The voters' log lacks entries of its log. */
    DIVERGED
  }

  public PromotionReport {
    liveVoterIds = List.copyOf(liveVoterIds);
  }
}
