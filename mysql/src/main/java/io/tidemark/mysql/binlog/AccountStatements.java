package io.tidemark.mysql.binlog;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Recognizes statements that change accounts or privileges. Stateless. */
public final class AccountStatements {
  private static final Pattern LEADING_KEYWORDS =
      Pattern.compile(
          "\\s*+(?>/\\*(?!!).*?\\*/\\s*+)*+(GRANT|REVOKE|SET\\s+(PASSWORD|DEFAULT\\s+ROLE)"
              + "|(CREATE|ALTER|DROP|RENAME)\\s+(USER|ROLE))\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private AccountStatements() {}

  /** Returns true only if {@code transaction} is an account statement. */
  public static boolean isAccountTransaction(BinlogTransaction transaction) {
    try (BinlogEventReader events = BinlogEventReader.of(transaction.bytes())) {
      events.next();
      BinlogEvent event = events.next();
      return event != null
          && event.getType() == EventType.QUERY
          && LEADING_KEYWORDS
              .matcher(QueryEvent.parse(event).getStatement(StandardCharsets.ISO_8859_1))
              .lookingAt();
    }
  }
}
