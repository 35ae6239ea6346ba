package io.tidemark.server.binlog;

import java.util.regex.Pattern;

/**
 * The statements that a binlog address treats specially. This is no access control: MySQL runs any
 * other spelling with the reader's privileges, which allow no LOCK, FLUSH or binlog statement.
 */
enum StatementKind {
  BINLOG_STATUS("SHOW (BINARY LOG|MASTER) STATUS"),
  BINLOG_FILES("SHOW (BINARY|MASTER) LOGS"),
  SELECT_EXECUTED("SELECT @@(GLOBAL\\.)?GTID_EXECUTED"),
  SELECT_PURGED("SELECT @@(GLOBAL\\.)?GTID_PURGED"),
  SHOW_EXECUTED("SHOW (GLOBAL )?VARIABLES LIKE 'GTID\\\\?_EXECUTED'"),
  SHOW_PURGED("SHOW (GLOBAL )?VARIABLES LIKE 'GTID\\\\?_PURGED'"),
  SHOW_GRANTS("SHOW GRANTS( FOR CURRENT_USER(\\(\\))?)?"),
  FLUSH_TABLES("FLUSH (LOCAL |NO_WRITE_TO_BINLOG )?TABLES"),
  LOCK("FLUSH (LOCAL |NO_WRITE_TO_BINLOG )?TABLES WITH READ LOCK"),
  UNLOCK("UNLOCK TABLES"),
  TRANSACTION_CONTROL("BEGIN|COMMIT|ROLLBACK|(START|SET) TRANSACTION.*"),
  /** Matches after any prefix, so that an unrecognized comment cannot hide the query. */
  TABLE_READ("(?!SHOW\\b).*\\bFROM\\b(?! `?INFORMATION_SCHEMA\\b).*|TABLE\\b.*"),
  OTHER(".*");

  /** Whitespace, comments, and the delimiters of versioned comments, whose content counts. */
  private static final Pattern SEPARATOR =
      Pattern.compile("(?:[\\s;]++|/\\*!\\d*+|\\*/|/\\*[^*]*+\\*/)++");

  private final Pattern pattern;

  StatementKind(String regex) {
    pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  static StatementKind classifyStatement(String sql) {
    String normalized = SEPARATOR.matcher(sql).replaceAll(" ").strip();
    for (StatementKind kind : values()) {
      if (kind.pattern.matcher(normalized).matches()) {
        return kind;
      }
    }
    return OTHER;
  }
}
