package io.tidemark.server.quarantine;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The format of a statement without effect whose comment carries a record to every copy that
 * applies the log. Immutable.
 */
final class RecordStatement {
  private static final String PREFIX = "DROP PROCEDURE /* ";
  private static final Pattern TABLE_PATTERN =
      Pattern.compile("\\[((?:\\p{XDigit}{2}){0,256})\\.((?:\\p{XDigit}{2}){0,256})]");

  private final String suffix;
  private final Pattern pattern;

  /** Creates the format whose statement drops the nonexistent {@code mysql.procedureName}. */
  RecordStatement(String procedureName) {
    suffix = " */ IF EXISTS mysql." + procedureName;
    pattern = Pattern.compile(Pattern.quote(PREFIX) + "([^*]*)" + Pattern.quote(suffix));
  }

  /** Returns the statement with {@code content}, which must be ASCII without an asterisk. */
  String formatSql(String content) {
    return PREFIX + content + suffix;
  }

  /** Returns the content of {@code transaction}, or an empty string if it has another format. */
  String readContent(LoggedTransaction transaction) {
    if (transaction.getKind() != TransactionKind.DDL) {
      return "";
    }
    try (BinlogEventReader events = transaction.openEvents()) {
      BinlogEvent event = events.next();
      while (event != null && event.getType() != EventType.QUERY) {
        event = events.next();
      }
      Matcher matcher =
          pattern.matcher(
              event == null
                  ? ""
                  : QueryEvent.parse(event).getStatement(StandardCharsets.ISO_8859_1));
      return matcher.matches() ? matcher.group(1) : "";
    }
  }

  static String encodeTable(TableName table) {
    return "[" + encodeName(table.database()) + "." + encodeName(table.table()) + "]";
  }

  /** Decodes each result of {@link #encodeTable} in {@code content}. */
  static Set<TableName> decodeTables(String content) {
    return TABLE_PATTERN
        .matcher(content)
        .results()
        .map(match -> new TableName(decodeName(match.group(1)), decodeName(match.group(2))))
        .collect(Collectors.toSet());
  }

  static String encodeName(String name) {
    return HexFormat.of().formatHex(name.getBytes(StandardCharsets.UTF_8));
  }

  private static String decodeName(String hex) {
    return new String(HexFormat.of().parseHex(hex), StandardCharsets.UTF_8);
  }
}
