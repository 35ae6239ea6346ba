package io.tidemark.server.restore;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Where a restore stops. Immutable. */
public sealed interface RestoreTarget {
  /** After the archive's last transaction. */
  record End() implements RestoreTarget {}

  /** After the transaction of {@code token}, whichever of its events that names. */
  record Transaction(Token token) implements RestoreTarget {}

  /** After the last transaction that the primary committed at or before {@code time}. */
  record Time(Instant time) implements RestoreTarget {}

  /**
   * Parses a token, or a time in ISO 8601, whose parts spaces may separate.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  static RestoreTarget parse(String text) {
    try {
      if (!text.matches("\\d{4}-.*")) {
        return new Transaction(Token.parse(text));
      }
      DateTimeFormatter format =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
              .appendPattern("[ ]")
              .parseLenient()
              .appendOffset("+HH", "Z")
              .toFormatter(Locale.ROOT);
      return new Time(
          OffsetDateTime.parse(
                  text.replaceFirst("^(.{10}) ", "$1T").replace("UTC", "Z"),
                  format.withResolverStyle(ResolverStyle.STRICT))
              .toInstant());
    } catch (DateTimeParseException | TidemarkException e) {
      throw new IllegalArgumentException(
          "'%s' is neither a token nor a time with a zone, such as 2027-01-31T09:30:00Z"
              .formatted(text),
          e);
    }
  }
}
