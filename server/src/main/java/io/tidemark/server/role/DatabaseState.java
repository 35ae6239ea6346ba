package io.tidemark.server.role;

import io.tidemark.server.log.Genesis;

/**
 * What a node records durably about its MySQL data. Immutable.
 *
 * @param historyId the history that the data belongs to or that the seed has proposed; otherwise 0
 * @param primaryTerm the term in which the server was primary, while its binlog may disagree with
 *     InnoDB or with the committed log; otherwise 0
 */
public record DatabaseState(Origin origin, long historyId, long primaryTerm) {
  /** Where the data came from. */
  public enum Origin {
    /** Initialized by this node and without user data. */
    EMPTY,
    /** Supplied by an operator, and not yet the base of a history. */
    ADOPTED,
    /** A copy of the history {@code historyId}. */
    JOINED
  }

  public static DatabaseState createJoined(long historyId, long primaryTerm) {
    return new DatabaseState(Origin.JOINED, historyId, primaryTerm);
  }

  /** Returns whether the data belongs to another history, and so must never be overwritten. */
  boolean conflictsWith(Genesis genesis) {
    return origin != Origin.EMPTY && historyId != genesis.historyId();
  }
}
