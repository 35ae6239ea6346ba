package io.tidemark.client;

import java.util.Locale;

/** Distinguishes a misspelled field name from a field of a later release. Thread-safe. */
final class FieldNames {
  private static final int MAX_EDIT_COUNT = 2;

  private FieldNames() {}

  /** Ignores case and punctuation, and allows fewer edits for a short {@code knownName}. */
  static boolean isMisspelling(String name, String knownName) {
    int editCount = Math.min(MAX_EDIT_COUNT, knownName.length() / 3);
    return isWithinEditDistance(normalizeName(name), normalizeName(knownName), editCount);
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }

  /** An edit is an insertion, a deletion, a substitution or a transposition. */
  private static boolean isWithinEditDistance(String first, String second, int editCount) {
    if (editCount < 0 || first.isEmpty() || second.isEmpty()) {
      return first.length() + second.length() <= editCount;
    }
    if (first.charAt(0) == second.charAt(0)) {
      return isWithinEditDistance(first.substring(1), second.substring(1), editCount);
    }
    boolean isTransposed =
        first.regionMatches(0, second, 1, 1) && first.regionMatches(1, second, 0, 1);
    return isWithinEditDistance(first.substring(1), second, editCount - 1)
        || isWithinEditDistance(first, second.substring(1), editCount - 1)
        || isWithinEditDistance(first.substring(1), second.substring(1), editCount - 1)
        || (isTransposed
            && isWithinEditDistance(first.substring(2), second.substring(2), editCount - 1));
  }
}
