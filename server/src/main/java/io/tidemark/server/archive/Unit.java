package io.tidemark.server.archive;

import io.tidemark.server.log.store.EntryId;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One immutable object of an archived log, as its name describes it. Two units of one name have the
 * same entries, whichever node wrote them. Immutable.
 *
 * @param previousId the archived entry that the unit follows
 * @param lastId the unit's last entry, or its checkpoint's
 * @param position the last transaction through {@code lastId}; negative for entries of format 1
 * @param isCheckpoint false if the content is the entries after {@code previousId}, all of one term
 */
public record Unit(
    String name, EntryId previousId, EntryId lastId, long position, boolean isCheckpoint) {
  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{16})-(\\d{16})-(\\d{1,16})-(\\d{1,16})-(\\d{1,18})-\\p{XDigit}{16}\\.(unit|checkpoint)");
  private static final Pattern FORMAT_1_NAME = Pattern.compile("\\d{10}-.*\\.unit");

  static Unit create(
      EntryId previousId, EntryId lastId, long position, long historyId, boolean isCheckpoint) {
    String name =
        String.format(
            Locale.ROOT,
            "%s-%d-%d-%d-%016x.%s",
            formatNamePrefix(lastId),
            previousId.term(),
            previousId.index(),
            position,
            historyId,
            isCheckpoint ? "checkpoint" : "unit");
    return new Unit(name, previousId, lastId, position, isCheckpoint);
  }

  /** Returns the text with which the names of the units that end at {@code lastId} start. */
  static String formatNamePrefix(EntryId lastId) {
    return String.format(Locale.ROOT, "%016d-%016d", lastId.term(), lastId.index());
  }

  /** Returns the unit of that name, or null if the name has another form. */
  static @Nullable Unit parseName(String name) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      return null;
    }
    return new Unit(
        name,
        new EntryId(Long.parseLong(fields.group(3)), Long.parseLong(fields.group(4))),
        new EntryId(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2))),
        Long.parseLong(fields.group(5)),
        fields.group(6).equals("checkpoint"));
  }

  /** Returns whether {@code name} is of a unit that only its metadata describes. */
  static boolean isFormat1Name(String name) {
    return FORMAT_1_NAME.matcher(name).matches();
  }

  /** Returns whether it is a checkpoint that stands for entries which the archive never got. */
  public boolean isGap() {
    return isCheckpoint && !previousId.equals(lastId);
  }
}
