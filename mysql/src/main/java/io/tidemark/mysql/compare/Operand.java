package io.tidemark.mysql.compare;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueKind;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column, or the indexed prefix of one, with the SQL that reads its exact value and writes it
 * back. Text keeps its stored bytes, because not every character set maps to Unicode one to one.
 * Immutable.
 *
 * @param prefixLength the length of the prefix, or 0 for the whole value
 * @param expression the SQL that stands for the column, or null
 * @param isUtcSession whether the table's queries run in UTC
 */
public record Operand(
    ColumnDefinition definition,
    int prefixLength,
    @Nullable String expression,
    boolean isUtcSession) {
  private static final Pattern PLAIN_TEXT = Pattern.compile("[ -~&&[^'\\\\]]*");
  private static final Set<String> ASCII_SUPERSETS =
      Set.of("ascii", "latin1", "utf8mb3", "utf8mb4");

  /**
   * Returns the sort key of {@code expression}, which is binary whatever its type and collation.
   */
  static Operand ofIndexExpression(String expression) {
    var definition =
        new ColumnDefinition(
            Column.of("sort_key", ColumnType.VARBINARY),
            "varbinary",
            CharacterSet.BINARY,
            "binary",
            /* isVirtual= */ true,
            /* isStoredGenerated= */ false,
            /* isVisible= */ false,
            /* isInPrimaryKey= */ false,
            /* isAutoIncrement= */ false);
    return new Operand(definition, 0, "WEIGHT_STRING(RTRIM(" + expression + "))", true);
  }

  public String getQuotedName() {
    return TableName.quoteIdentifier(definition.column().name());
  }

  /**
   * Returns the condition that the operand has the relation {@code operator} to a result of {@link
   * #formatLiteral}.
   */
  String formatComparison(String operator, String literal) {
    return isDate() && !literal.equals("NULL")
        ? createDateSql().formatComparison(operator, DateSql.unquoteValue(literal))
        : formatExpression() + " " + operator + " " + literal;
  }

  /** Returns the expression that an INSERT stores as the column's own value. */
  String formatCopiedValue() {
    return createDateSql().formatCopiedValue();
  }

  /** Returns whether the column is a DATE, DATETIME or TIMESTAMP. */
  boolean isDate() {
    return DateSql.supportsColumn(definition.column());
  }

  /** Returns the expression that equals {@link #formatLiteral} of its value. */
  String formatExpression() {
    if (expression != null) {
      return expression;
    }
    if (prefixLength > 0) {
      return "LEFT(" + getQuotedName() + ", " + prefixLength + ")";
    }
    // MySQL compares FLOAT(M,D) approximately, and a SET of 64 members as a signed number.
    boolean needsCast =
        getType() == ColumnType.SET
            || (getType().isFloatingPoint() && definition.sqlType().contains("("));
    return needsCast ? formatValue() : getQuotedName();
  }

  /** Returns the expression that selects the input of {@link #formatLiteral}. */
  public String formatSelection() {
    return "CAST(" + formatText() + " AS BINARY)";
  }

  /** Returns the expression that selects the column's whole value as a read does. */
  String formatEventValue() {
    if (getType().isCollated()) {
      return "CONVERT(" + getQuotedName() + " USING utf8mb4)";
    }
    return getType().isFloatingPoint() || isDate() ? formatValue() : getQuotedName();
  }

  /** Returns a short text that identifies the value. {@code hashFormat} shortens a string. */
  String formatHashInput(String hashFormat) {
    if (getType() == ColumnType.JSON) {
      // The text lacks the values' types, which differ in their stored size. JSON_INSERT changes
      // nothing here, but encodes the document again, without the gaps of partial updates.
      return "%s, JSON_STORAGE_SIZE(JSON_INSERT(%s, '$', 0))"
          .formatted(hashFormat.formatted(formatText()), formatText());
    }
    return isString() ? hashFormat.formatted(formatText()) : formatText();
  }

  /** Returns the literal of a result of {@link #formatSelection}. */
  public String formatLiteral(byte @Nullable [] value) {
    if (value == null) {
      return "NULL";
    }
    String text = new String(value, StandardCharsets.ISO_8859_1);
    if (!isString()) {
      if (getType().isTemporal()) {
        return "'" + text + "'";
      }
      return getType().isFloatingPoint() && !text.contains("e") ? text + "e0" : text;
    }
    return getType() == ColumnType.JSON && JsonLiteral.mayChangeWhenParsed(text)
        ? JsonLiteral.formatDocument(value, List.of())
        : formatString(getCharacterSetName(), value);
  }

  /** Returns a string literal that needs no escapes: plain if it can be, or else hexadecimal. */
  static String formatString(String characterSetName, byte[] value) {
    String text = new String(value, StandardCharsets.ISO_8859_1);
    return ASCII_SUPERSETS.contains(characterSetName) && PLAIN_TEXT.matcher(text).matches()
        ? "'" + text + "'"
        : "_" + characterSetName + " x'" + HexFormat.of().formatHex(value) + "'";
  }

  /** Returns the value whose stored bytes are the result of {@code binaryExpression}. */
  public String formatConversion(String binaryExpression) {
    return "CONVERT(" + binaryExpression + " USING `" + getCharacterSetName() + "`)";
  }

  /** Returns whether values are character or byte strings, which alone can be large. */
  public boolean isString() {
    return switch (getType()) {
      case CHAR, VARCHAR, TEXT, JSON -> true;
      default -> getType().getValueKind() == ValueKind.BYTES;
    };
  }

  /** Returns whether {@code <} and {@code >} follow the order of an index, and use it. */
  boolean supportsRanges() {
    return prefixLength == 0
        && switch (getType()) {
          case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, DECIMAL -> true;
          case YEAR, DATE, DATETIME, TIMESTAMP -> true;
          case CHAR, VARCHAR, BINARY, VARBINARY -> true;
          default -> false;
        };
  }

  /** MySQL cuts a DOUBLE to 22 characters when it converts it to a string, except in JSON. */
  private String formatText() {
    return getType().isFloatingPoint() ? "CAST(" + formatValue() + " AS JSON)" : formatValue();
  }

  private String formatValue() {
    return switch (getType()) {
      case FLOAT, DOUBLE -> "CAST(" + getQuotedName() + " AS DOUBLE)";
      case ENUM, SET, BIT -> "CAST(" + getQuotedName() + " AS UNSIGNED)";
      case TIMESTAMP -> createDateSql().formatUtcValue();
      default -> formatExpression();
    };
  }

  private DateSql createDateSql() {
    return new DateSql(getQuotedName(), definition.column(), isUtcSession);
  }

  private String getCharacterSetName() {
    return getType() == ColumnType.JSON ? "utf8mb4" : definition.characterSet().getSqlName();
  }

  private ColumnType getType() {
    return definition.column().type();
  }
}
