package io.tidemark.mysql.ddl;

import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code CREATE EVENT} or {@code ALTER EVENT} does to the event's status. Immutable.
 *
 * @param name the event's database and its name before the statement
 */
public record ScheduledEventChange(TableName name, Status status) {
  /** The event's status after the statement. */
  public enum Status {
    ENABLED,
    DISABLED,
    UNCHANGED
  }

  /** Returns the change that {@code event} makes, or null for any other kind of statement. */
  public static @Nullable ScheduledEventChange parse(QueryEvent event) {
    return parse(event.createTokenizer(), event.getDatabase());
  }

  static @Nullable ScheduledEventChange parse(SqlTokenizer tokens, String defaultDatabase) {
    boolean isCreate = tokens.acceptKeyword("CREATE");
    if (!isCreate && !tokens.acceptKeyword("ALTER")) {
      return null;
    }
    skipDefiner(tokens);
    if (!tokens.acceptKeyword("EVENT")) {
      return null;
    }
    tokens.skipExistenceClause();
    TableName name = tokens.readQualifiedName(defaultDatabase);
    Status status = isCreate ? Status.ENABLED : Status.UNCHANGED;
    while (!tokens.isAtEnd() && !tokens.acceptKeyword("DO")) {
      switch (tokens.readKeyword()) {
        case "TO" -> tokens.readQualifiedName(defaultDatabase);
        case "ENABLE" -> status = Status.ENABLED;
        case "DISABLE" -> status = Status.DISABLED;
        default -> {}
      }
    }
    return new ScheduledEventChange(name, status);
  }

  private static void skipDefiner(SqlTokenizer tokens) {
    if (tokens.acceptKeyword("DEFINER")) {
      // Each of these symbols is followed by one token, as in user@host.name or CURRENT_USER().
      while (Set.of("=", "@", ".", "(").contains(tokens.peekKeyword())) {
        tokens.skipToken();
        tokens.skipToken();
      }
    }
  }
}
