package io.tidemark.server.gateway;

import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between a gateway's shards and text such as {@code 0-15,32}. Stateless. */
public final class ShardRanges {
  private static final String ALL = "all";
  private static final Pattern RANGE =
      Pattern.compile("\\s*(\\d{1,5})\\s*(?:-\\s*(\\d{1,5})\\s*)?");

  private ShardRanges() {}

  /**
   * Returns the ascending shards of {@code text}, or none for {@code all}.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static List<Integer> parse(String text) {
    BitSet shards = new BitSet();
    for (String part : text.strip().equalsIgnoreCase(ALL) ? new String[0] : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(part);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "expected 'all', or numbers and ranges such as 0-15,32; found '" + text + "'");
      }
      int first = Integer.parseInt(matcher.group(1));
      int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (last < first) {
        throw new IllegalArgumentException("the range " + part.strip() + " ends before its start");
      }
      shards.set(first, last + 1);
    }
    return shards.stream().boxed().toList();
  }

  /** Returns the text of {@code shards}, which is {@code all} if there are none. */
  public static String format(List<Integer> shards) {
    BitSet set = new BitSet();
    shards.forEach(set::set);
    StringJoiner ranges = new StringJoiner(",").setEmptyValue(ALL);
    int first = set.nextSetBit(0);
    while (first >= 0) {
      int last = set.nextClearBit(first) - 1;
      ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = set.nextSetBit(last + 1);
    }
    return ranges.toString();
  }
}
