package io.tidemark.protocol;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates and compares zone names. Not part of the client's API. Stateless and thread-safe. */
public final class Zones {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  private Zones() {}

  /** Returns {@code zone} if it is a valid name, or throws {@link IllegalArgumentException}. */
  public static String checkName(String zone) {
    if (!NAME.matcher(zone).matches()) {
      throw new IllegalArgumentException(
          "zone '"
              + zone
              + "' must be 1 to 63 letters, digits, dots, underscores and hyphens, and start with a letter or digit");
    }
    return zone;
  }

  /** Returns whether both zones are known and equal. Case is ignored. */
  public static boolean isSameZone(@Nullable String first, @Nullable String second) {
    return first != null && first.equalsIgnoreCase(second);
  }
}
