package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one table that an API key allows, written as {@code shop.orders(id,status)}.
 * Immutable.
 */
public record ColumnList(TableName table, List<String> columns) {

  /** A parenthesis within backticks belongs to a name. */
  private static final Pattern TABLE_AND_LIST =
      Pattern.compile("((?:`[^`]*+`|[^`(])++)\\((.*)", Pattern.DOTALL);

  private static final Pattern COLUMN =
      Pattern.compile("\\G\\s*+(?:`((?:[^`]|``)++)`|([^`,()\\s]++))\\s*+(,|\\)\\s*+\\z)");

  /**
   * Returns the list of a key's table {@code pattern}, or null if it has none.
   *
   * @throws IllegalArgumentException if the list is malformed
   */
  public static @Nullable ColumnList parse(String pattern) {
    Matcher parts = TABLE_AND_LIST.matcher(pattern);
    if (!parts.matches()) {
      return null;
    }

    List<String> columns = new ArrayList<>();
    boolean isClosed = false;
    for (Matcher column = COLUMN.matcher(parts.group(2)); column.find(); ) {
      columns.add(column.group(1) == null ? column.group(2) : column.group(1).replace("``", "`"));
      isClosed = !column.group(3).equals(",");
    }
    if (!isClosed || parts.group(1).contains("*")) {
      throw new IllegalArgumentException(
          "table pattern '" + pattern + "' is not of the form DB.TABLE(COLUMN,...)");
    }
    Projection.checkNames(pattern, columns);
    return new ColumnList(TableName.parse(parts.group(1).strip()), List.copyOf(columns));
  }

  /** Returns whether the list has the case-insensitive {@code name}. */
  public boolean hasColumn(String name) {
    return columns.stream().anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Returns the projection of {@code schema} on this list.
   *
   * @throws TidemarkException with {@code PERMISSION_DENIED} if a listed column is missing, or keys
   *     and cursors would have other columns. Its message names none of those
   */
  public Projection bindTo(TableSchema schema) {
    Projection projection;
    try {
      projection = Projection.of(schema, columns);
    } catch (IllegalArgumentException e) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "the API key's column list does not fit: " + e.getMessage());
    }
    if (projection.getSchema().getPrimaryKeyIndexes().isEmpty()) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED,
          "the API key's column list needs table "
              + table
              + " to have a primary key, and must include all of it");
    }
    return projection;
  }
}
