package io.tidemark.server.quarantine;

import io.tidemark.protocol.row.TableName;
import java.util.List;

/**
 * The log's record of how a quarantine ended. It tells a restore, which has no primary to compare
 * with, whether applying the log gives the primary's rows. Stored as JSON. Immutable.
 *
 * @param position the position of the comparison, or an upper bound of an unreproduced cause
 */
public record QuarantineEnd(Kind kind, long position, List<Table> tables) {
  /** The name of the replicated state whose commands these are. */
  public static final String STATE_NAME = "quarantine-ends";

  /** What is known at the position. The names are stored. */
  public enum Kind {
    /** A replica that only applied the log equalled the primary in one comparison. */
    EQUAL,
    /** It did in a second one, so the log reproduces the primary. */
    LIFTED,
    /** A copy lost its marks in another way, such as a clone. Only a later backup is exact. */
    UNREPRODUCED
  }

  /**
   * A table that the replica has had in quarantine, without a clone, since {@code firstPosition}.
   */
  public record Table(TableName name, long firstPosition) {}

  /** Returns whether the comparison covers a cause in {@code table} at {@code causePosition}. */
  public boolean coversCause(TableName table, long causePosition) {
    return causePosition <= position
        && tables.stream()
            .anyMatch(each -> each.name().equals(table) && each.firstPosition() <= causePosition);
  }
}
