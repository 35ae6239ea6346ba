package io.tidemark.server.archive;

import io.tidemark.server.log.Lineage;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A backup in an archive, as its name describes it. Immutable.
 *
 * @param timeMillis when its copy of the data ended
 * @param minPosition the position through which it has every transaction
 * @param maxPosition the position after which it has none
 * @param historyId the history of those positions
 */
public record ArchivedBackup(long timeMillis, long minPosition, long maxPosition, long historyId) {
  private static final Pattern NAME =
      Pattern.compile("(\\d{13})-(\\d{1,18})-(\\d{1,18})-(\\p{XDigit}{16})\\..*");

  /** Returns the backup to which the object {@code name} belongs, or null. */
  static @Nullable ArchivedBackup parseName(String name) {
    Matcher fields = NAME.matcher(name);
    return fields.matches()
        ? new ArchivedBackup(
            Long.parseLong(fields.group(1)),
            Long.parseLong(fields.group(2)),
            Long.parseLong(fields.group(3)),
            Long.parseUnsignedLong(fields.group(4), 16))
        : null;
  }

  /** Returns whether no fork of {@code lineage} has discarded a transaction that it can have. */
  public boolean isInLineage(Lineage lineage) {
    return maxPosition <= lineage.getEndPosition(historyId);
  }

  /** Returns the start of the names of its objects. */
  public String formatName() {
    return String.format(
        Locale.ROOT, "%013d-%d-%d-%016x", timeMillis, minPosition, maxPosition, historyId);
  }
}
