package io.tidemark.mysql.binlog;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A statement in the binlog: DDL or transaction control. Immutable. */
public final class QueryEvent {
  /** The {@code sql_mode} bit that makes a backslash an ordinary character in strings. */
  public static final long NO_BACKSLASH_ESCAPES_MODE = SqlTokenizer.NO_BACKSLASH_ESCAPES_MODE;

  private static final int THREAD_ID_AND_DURATION_BYTES = 8;
  private static final int USES_TEMPORARY_TABLE_FLAG = 4;
  private static final short UTF8MB4_COLLATION_ID = 255;

  // The status variables that MySQL writes up to and including the locale.
  private static final int FLAGS2_CODE = 0;
  private static final int SQL_MODE_CODE = 1;
  private static final int AUTO_INCREMENT_CODE = 3;
  private static final int CHARSET_CODE = 4;
  private static final int TIME_ZONE_CODE = 5;
  private static final int CATALOG_CODE = 6;
  private static final int LOCALE_CODE = 7;

  private static final int STATUS_LENGTH_OFFSET = 11;
  private static final int CHARSET_BYTES = 6;
  private static final byte[] BEGIN_BYTES = "BEGIN".getBytes(StandardCharsets.US_ASCII);

  private final String database;
  private final int errorCode;
  private final long sqlMode;
  private final int sqlModeOffset;
  private final int clientCollationId;
  private final int clientCollationOffset;
  private final @Nullable String timeZone;
  private final int localeId;
  private final boolean isGeneratedCreateTable;
  private final ByteBuffer statement;

  private QueryEvent(ByteBuffer body, boolean usesTemporaryTable) {
    body.position(THREAD_ID_AND_DURATION_BYTES);
    byte[] databaseBytes = new byte[Byte.toUnsignedInt(body.get())];
    errorCode = Short.toUnsignedInt(body.getShort());
    int statusEnd = Short.toUnsignedInt(body.getShort()) + body.position();
    long mode = 0;
    int modeOffset = 0;
    int collationId = 0;
    int collationOffset = 0;
    while (collationId == 0 && body.position() < statusEnd) {
      int code = Byte.toUnsignedInt(body.get());
      switch (code) {
        case FLAGS2_CODE, AUTO_INCREMENT_CODE -> body.position(body.position() + Integer.BYTES);
        case SQL_MODE_CODE -> {
          modeOffset = body.position();
          mode = body.getLong();
        }
        case CATALOG_CODE -> body.position(Byte.toUnsignedInt(body.get()) + body.position());
        case CHARSET_CODE -> {
          collationOffset = body.position();
          collationId = Short.toUnsignedInt(body.getShort());
        }
        default ->
            throw new BinlogFormatException(
                "Query event has status variable " + code + " before its character set");
      }
    }
    sqlModeOffset = modeOffset;
    clientCollationOffset = collationOffset;
    body.position(collationOffset == 0 ? statusEnd : collationOffset + CHARSET_BYTES);
    timeZone = acceptStatusCode(body, statusEnd, TIME_ZONE_CODE) ? readShortString(body) : null;
    localeId = acceptStatusCode(body, statusEnd, LOCALE_CODE) ? body.getShort() : 0;
    body.position(statusEnd).get(databaseBytes);
    database = new String(databaseBytes, StandardCharsets.UTF_8);
    statement = body.position(body.position() + 1).slice();
    isGeneratedCreateTable =
        startsWith("CREATE TABLE ")
            && isGenerated(getStatement(StandardCharsets.UTF_8), usesTemporaryTable);
    clientCollationId = isGeneratedCreateTable ? UTF8MB4_COLLATION_ID : collationId;
    // Under that mode, an applier that opens a table would misread the literals in its expressions.
    sqlMode =
        isGeneratedCreateTable || isTransactionControl() ? mode & ~NO_BACKSLASH_ESCAPES_MODE : mode;
  }

  /**
   * Parses an {@link EventType#QUERY} event.
   *
   * @throws BinlogFormatException if the event is malformed
   */
  public static QueryEvent parse(BinlogEvent event) {
    boolean usesTemporaryTable = (event.getFlags() & USES_TEMPORARY_TABLE_FLAG) != 0;
    return event.parseBody(body -> new QueryEvent(body, usesTemporaryTable));
  }

  /** Returns whether the statement of {@code event} is {@code BEGIN}, without parsing the rest. */
  public static boolean isBegin(BinlogEvent event) {
    ByteBuffer body = event.getBody();
    int statusOffset = STATUS_LENGTH_OFFSET + Short.BYTES;
    if (body.limit() < statusOffset) {
      return false;
    }
    int databaseOffset = statusOffset + Short.toUnsignedInt(body.getShort(STATUS_LENGTH_OFFSET));
    int offset = databaseOffset + Byte.toUnsignedInt(body.get(THREAD_ID_AND_DURATION_BYTES)) + 1;
    int endOffset = event.getBodyOffset() + body.limit();
    return offset + BEGIN_BYTES.length == body.limit()
        && Arrays.equals(
            event.getArray(),
            endOffset - BEGIN_BYTES.length,
            endOffset,
            BEGIN_BYTES,
            0,
            BEGIN_BYTES.length);
  }

  /**
   * Returns the body of {@code event} with the character set and mode that its statement really
   * has.
   *
   * @param defaultTimeZone the time zone to add if the event has none, or null
   * @param newStatement an ASCII statement that replaces the event's own, or null
   */
  public static byte[] rewriteBody(
      BinlogEvent event, @Nullable String defaultTimeZone, @Nullable String newStatement) {
    QueryEvent query = parse(event);
    byte[] timeZoneVariable =
        defaultTimeZone == null || query.timeZone != null
            ? new byte[0]
            : encodeTimeZone(defaultTimeZone);
    byte[] statement =
        newStatement == null
            ? query.getStatementBytes()
            : newStatement.getBytes(StandardCharsets.US_ASCII);
    ByteBuffer original = event.getBody();
    int insertOffset =
        query.clientCollationOffset == 0
            ? STATUS_LENGTH_OFFSET + Short.BYTES
            : query.clientCollationOffset + CHARSET_BYTES;
    int statementOffset = original.limit() - query.statement.limit();
    ByteBuffer body =
        ByteBuffer.allocate(statementOffset + timeZoneVariable.length + statement.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(original.slice(0, insertOffset))
            .put(timeZoneVariable)
            .put(original.slice(insertOffset, statementOffset - insertOffset))
            .put(statement)
            .putShort(
                STATUS_LENGTH_OFFSET,
                (short) (original.getShort(STATUS_LENGTH_OFFSET) + timeZoneVariable.length));
    if (query.isGeneratedCreateTable) {
      body.putShort(query.clientCollationOffset, UTF8MB4_COLLATION_ID);
    }
    if (query.sqlModeOffset != 0) {
      body.putLong(query.sqlModeOffset, query.sqlMode);
    }
    return body.array();
  }

  /** Returns the session's {@code time_zone}, or null if the statement did not use it. */
  public @Nullable String getTimeZone() {
    return timeZone;
  }

  /** Returns the number of the session's {@code lc_time_names}. */
  public int getLocaleId() {
    return localeId;
  }

  /** Returns the session's default database, or the empty string. */
  public String getDatabase() {
    return database;
  }

  /** Returns the error with which the statement ended on the primary, or 0. */
  public int getErrorCode() {
    return errorCode;
  }

  /** Returns the session's {@code sql_mode} bit mask. */
  public long getSqlMode() {
    return sqlMode;
  }

  /** Returns the id of a collation of {@code character_set_client}, the statement's encoding. */
  public int getClientCollationId() {
    return clientCollationId;
  }

  /** Returns a copy of the statement's bytes. */
  public byte[] getStatementBytes() {
    byte[] bytes = new byte[statement.limit()];
    statement.get(0, bytes);
    return bytes;
  }

  /** Returns the statement decoded with {@code charset}. */
  public String getStatement(Charset charset) {
    return new String(getStatementBytes(), charset);
  }

  /** Returns the statement decoded with its character set. */
  public String decodeStatement() {
    return CharacterSet.fromCollationId(clientCollationId).decodeString(getStatementBytes());
  }

  /** Returns whether the statement is {@code BEGIN}, {@code SAVEPOINT}, an XA verb or the like. */
  public boolean isTransactionControl() {
    return getControl() != Control.NONE;
  }

  /**
   * Returns whether MySQL generated the statement, for {@code CREATE TABLE ... SELECT} or for
   * {@code LIKE} a temporary table. It then writes UTF-8 with backslash escapes, but logs the
   * client's character set and {@code sql_mode}.
   */
  boolean isGeneratedCreateTable() {
    return isGeneratedCreateTable;
  }

  /** Returns the kind of transaction control statement, or {@link Control#NONE}. */
  public Control getControl() {
    for (Control control : Control.ALL) {
      if (startsWith(control.prefix)) {
        return control;
      }
    }
    return Control.NONE;
  }

  /** Returns the text after the keywords of a transaction control statement. */
  String getControlArgument() {
    return getStatement(StandardCharsets.UTF_8).substring(getControl().prefix.length());
  }

  private static boolean acceptStatusCode(ByteBuffer body, int statusEnd, int code) {
    if (body.position() >= statusEnd || body.get(body.position()) != code) {
      return false;
    }
    body.position(body.position() + 1);
    return true;
  }

  private static String readShortString(ByteBuffer body) {
    byte[] bytes = new byte[Byte.toUnsignedInt(body.get())];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static byte[] encodeTimeZone(String timeZone) {
    byte[] name = timeZone.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(2 + name.length)
        .put((byte) TIME_ZONE_CODE)
        .put((byte) name.length)
        .put(name)
        .array();
  }

  private static boolean isGenerated(String createTable, boolean usesTemporaryTable) {
    return createTable.contains(" (\n  ")
        && (usesTemporaryTable || createTable.endsWith(" START TRANSACTION"));
  }

  private boolean startsWith(String prefix) {
    if (statement.limit() < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (statement.get(index) != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** MySQL generates these statements' text itself, so their spelling is fixed. */
  public enum Control {
    BEGIN("BEGIN"),
    COMMIT("COMMIT"),
    SAVEPOINT("SAVEPOINT "),
    ROLLBACK_TO("ROLLBACK TO "),
    ROLLBACK("ROLLBACK"),
    XA_START("XA START "),
    XA_END("XA END "),
    XA_COMMIT("XA COMMIT "),
    XA_ROLLBACK("XA ROLLBACK "),
    NONE("");

    private static final Control[] ALL = values();

    private final String prefix;

    Control(String prefix) {
      this.prefix = prefix;
    }
  }
}
