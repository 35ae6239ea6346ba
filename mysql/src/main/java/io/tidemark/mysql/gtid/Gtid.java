package io.tidemark.mysql.gtid;

import java.util.UUID;

/**
 * A MySQL global transaction identifier, {@code uuid[:tag]:number}. Immutable.
 *
 * @param uuid the UUID of the server that first committed the transaction
 * @param tag the lower-case tag, or the empty string for an untagged GTID
 * @param number the transaction number, from 1 to {@link #MAX_NUMBER}
 */
public record Gtid(UUID uuid, String tag, long number) {
  /** The largest transaction number that MySQL assigns. */
  public static final long MAX_NUMBER = Long.MAX_VALUE - 1;

  /** Validates {@code tag} and {@code number}. */
  public Gtid {
    GtidSyntax.checkTag(tag);
    GtidSyntax.checkNumber(number);
  }

  /** Creates an untagged GTID. */
  public Gtid(UUID uuid, long number) {
    this(uuid, "", number);
  }

  /**
   * Parses {@code uuid[:tag]:number}.
   *
   * @throws IllegalArgumentException if {@code text} is not exactly one GTID
   */
  public static Gtid parse(String text) {
    String[] parts = text.split(":", 4);
    if (parts.length != 2 && parts.length != 3) {
      throw GtidSyntax.createError("GTID", text, "uuid[:tag]:number");
    }
    return new Gtid(
        GtidSyntax.parseUuid(parts[0]),
        parts.length == 3 ? GtidSyntax.parseTag(parts[1]) : "",
        GtidSyntax.parseNumber(parts[parts.length - 1]));
  }

  @Override
  public String toString() {
    return tag.isEmpty() ? uuid + ":" + number : uuid + ":" + tag + ":" + number;
  }
}
