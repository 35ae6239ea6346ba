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
  private static final int THREAD_ID_AND_DURATION_BYTES = 8;
  private static final int USES_TEMPORARY_TABLE_FLAG = 4;
  private static final short UTF8MB4_COLLATION_ID = 255;

  private static final int NO_FOREIGN_KEY_CHECKS_OPTION = 1 << 26;
  private static final int CHARSET_BYTES = 6;
  private static final byte[] BEGIN_BYTES = "BEGIN".getBytes(StandardCharsets.US_ASCII);

  private final String database;
  private final int errorCode;
  private final long sqlMode;
  private final boolean writerUsesBackslashEscapes;
  private final StatusVariables variables;
  private final int clientCollationId;
  private final @Nullable String timeZone;
  private final int localeId;
  private final int connectionId;
  private final boolean mayBeGeneratedCreateTable;
  private final boolean isGeneratedCreateTable;
  private final int statementOffset;
  private final ByteBuffer statement;

  private QueryEvent(ByteBuffer body, boolean usesTemporaryTable) {
    connectionId = body.getInt(0);
    body.position(THREAD_ID_AND_DURATION_BYTES);
    byte[] databaseBytes = new byte[Byte.toUnsignedInt(body.get())];
    errorCode = Short.toUnsignedInt(body.getShort());
    variables = new StatusVariables(body);
    body.get(databaseBytes);
    database = new String(databaseBytes, StandardCharsets.UTF_8);
    statementOffset = body.position() + 1;
    statement = body.position(statementOffset).slice();

    int offset = variables.getOffset(StatusVariables.TIME_ZONE);
    timeZone = offset == 0 ? null : readShortString(body.position(offset));
    offset = variables.getOffset(StatusVariables.LOCALE);
    localeId = offset == 0 ? 0 : body.getShort(offset);
    offset = variables.getOffset(StatusVariables.SQL_MODE);
    long mode = offset == 0 ? 0 : body.getLong(offset);
    writerUsesBackslashEscapes = mode == enableBackslashEscapes(mode);
    offset = variables.getOffset(StatusVariables.CHARSET);
    int collationId = offset == 0 ? 0 : Short.toUnsignedInt(body.getShort(offset));

    mayBeGeneratedCreateTable =
        startsWith("CREATE TABLE ")
            && GeneratedStatements.resemblesGeneratedTable(
                getStatement(StandardCharsets.ISO_8859_1), usesTemporaryTable);
    // Generated text is UTF-8 with backslash escapes, whatever the client's settings are.
    isGeneratedCreateTable =
        mayBeGeneratedCreateTable && GeneratedStatements.isUtf8(getStatementBytes());
    clientCollationId = isGeneratedCreateTable ? UTF8MB4_COLLATION_ID : collationId;
    // Under that mode, an applier that opens a table would misread the literals in its expressions.
    sqlMode =
        isGeneratedCreateTable || isTransactionControl() ? enableBackslashEscapes(mode) : mode;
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
    int statusOffset = StatusVariables.START_OFFSET;
    if (body.limit() < statusOffset) {
      return false;
    }
    int databaseOffset =
        statusOffset + Short.toUnsignedInt(body.getShort(StatusVariables.LENGTH_OFFSET));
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
            ? query.convertStatement()
            : newStatement.getBytes(StandardCharsets.US_ASCII);
    return query.encodeBody(
        event, timeZoneVariable, statement, query.isGeneratedCreateTable, query.sqlMode);
  }

  /** Returns the body of {@code event} with {@code statement}, a result of SHOW CREATE TABLE. */
  static byte[] correctBody(BinlogEvent event, byte[] statement) {
    QueryEvent query = parse(event);
    byte[] corrected =
        query.writerUsesBackslashEscapes
            ? statement
            : ExpressionLiterals.removeDoubleEscapes(statement, query.getStatementBytes());
    byte[] body =
        query.encodeBody(
            event, new byte[0], corrected, true, enableBackslashEscapes(query.sqlMode));
    int offset = query.variables.getOffset(StatusVariables.EXPLICIT_TIMESTAMP_DEFAULTS);
    if (offset != 0) {
      body[offset] = 1;
    }
    return body;
  }

  /** Returns the writer's {@code CONNECTION_ID()}. */
  public long getConnectionId() {
    return Integer.toUnsignedLong(connectionId);
  }

  /** Returns whether this is DDL that commits in InnoDB, unlike a missing table's DROP. */
  public boolean hasDdlXid() {
    return variables.getOffset(StatusVariables.DDL_XID) != 0;
  }

  /** Turns {@code foreign_key_checks} off in the {@code body} of a query event. */
  public static void disableForeignKeyChecks(byte[] body) {
    ByteBuffer buffer = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN);
    int offset = new StatusVariables(buffer).getOffset(StatusVariables.OPTIONS);
    if (offset != 0) {
      buffer.putInt(offset, buffer.getInt(offset) | NO_FOREIGN_KEY_CHECKS_OPTION);
    }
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
    return CharacterSet.fromCollationId(clientCollationId).decodeString(convertStatement());
  }

  /** Returns a tokenizer of {@link #decodeStatement()}. */
  public SqlTokenizer createTokenizer() {
    return new SqlTokenizer(
        decodeStatement(), sqlMode, CharacterSet.fromCollationId(clientCollationId));
  }

  /** Returns whether MySQL stores the statement's names without converting their characters. */
  public boolean isUtf8() {
    CharacterSet characterSet = CharacterSet.fromCollationId(clientCollationId);
    return characterSet == CharacterSet.UTF8MB4 || characterSet == CharacterSet.UTF8MB3;
  }

  /** Returns whether the statement is {@code BEGIN}, {@code SAVEPOINT}, an XA verb or the like. */
  public boolean isTransactionControl() {
    return getControl() != Control.NONE;
  }

  /**
   * Returns whether MySQL may have generated this {@code CREATE TABLE}. Such text can lack table
   * options, quotes and characters.
   */
  public boolean mayBeGeneratedCreateTable() {
    return mayBeGeneratedCreateTable;
  }

  /** Like {@link #mayBeGeneratedCreateTable}, but false for text that is not UTF-8. */
  public boolean isGeneratedCreateTable() {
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

  /** Returns the statement with all of its parts in the client's character set. */
  private byte[] convertStatement() {
    if (isTransactionControl()) {
      return getStatementBytes();
    }
    CharacterSet characterSet = CharacterSet.fromCollationId(clientCollationId);
    return characterSet.isUtf8Compatible()
        ? getStatementBytes()
        : GeneratedStatements.convertGeneratedParts(getStatementBytes(), characterSet);
  }

  private byte[] encodeBody(
      BinlogEvent event,
      byte[] timeZoneVariable,
      byte[] newStatement,
      boolean isGenerated,
      long mode) {
    ByteBuffer original = event.getBody();
    int collationOffset = variables.getOffset(StatusVariables.CHARSET);
    int insertOffset =
        collationOffset == 0 ? StatusVariables.START_OFFSET : collationOffset + CHARSET_BYTES;
    int statusBytes = original.getShort(StatusVariables.LENGTH_OFFSET) + timeZoneVariable.length;
    ByteBuffer body =
        ByteBuffer.allocate(statementOffset + timeZoneVariable.length + newStatement.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(original.slice(0, insertOffset))
            .put(timeZoneVariable)
            .put(original.slice(insertOffset, statementOffset - insertOffset))
            .put(newStatement)
            .putShort(StatusVariables.LENGTH_OFFSET, (short) statusBytes);
    if (isGenerated && collationOffset != 0) {
      // The client's collation, and the connection's, to which MySQL converts literals.
      body.putShort(collationOffset, UTF8MB4_COLLATION_ID);
      body.putShort(collationOffset + Short.BYTES, UTF8MB4_COLLATION_ID);
    }
    if (variables.getOffset(StatusVariables.SQL_MODE) != 0) {
      body.putLong(variables.getOffset(StatusVariables.SQL_MODE), mode);
    }
    return body.array();
  }

  private static long enableBackslashEscapes(long mode) {
    return mode & ~SqlTokenizer.NO_BACKSLASH_ESCAPES_MODE;
  }

  private static String readShortString(ByteBuffer body) {
    byte[] bytes = new byte[Byte.toUnsignedInt(body.get())];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static byte[] encodeTimeZone(String timeZone) {
    byte[] name = timeZone.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(2 + name.length)
        .put((byte) StatusVariables.TIME_ZONE)
        .put((byte) name.length)
        .put(name)
        .array();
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
