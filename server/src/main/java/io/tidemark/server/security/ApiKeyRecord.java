package io.tidemark.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a service's API key. Immutable.
 *
 * @param sha256 the result of {@link ApiKeys#hashKey}; the key itself is never stored
 * @param tables patterns of the form {@code *}, {@code db.*} or {@code db.table}
 * @param columnLists the text of a {@link ColumnList} for some of {@code tables}. With any, {@code
 *     sha256} is {@link ApiKeys#hashColumnListKey}, because earlier releases ignore this field
 * @param grantTokens a {@link TokenSet} of the shards' positions when the column lists were
 *     granted; null without any
 */
public record ApiKeyRecord(
    String name,
    String sha256,
    List<String> tables,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columnLists,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String grantTokens) {
  private static final int MAX_TABLE_COUNT = 256;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");

  public ApiKeyRecord {
    tables = List.copyOf(tables);
    checkName(name);
    if (!SHA256.matcher(sha256).matches()) {
      throw new IllegalArgumentException("sha256 must be 64 lower-case hexadecimal digits");
    }
    if (tables.isEmpty() || tables.size() > MAX_TABLE_COUNT) {
      throw new IllegalArgumentException(
          "a key needs 1 to " + MAX_TABLE_COUNT + " table patterns, found " + tables.size());
    }
    for (String pattern : tables) {
      if (!pattern.equals(Principal.ALL_TABLES)) {
        checkPattern(TableName.parse(pattern));
      }
    }
    columnLists = columnLists == null ? List.of() : List.copyOf(columnLists);
    if (columnLists.isEmpty() != (grantTokens == null)) {
      throw new IllegalArgumentException("column_lists and grant_tokens need each other");
    }
    TokenSet.parse(grantTokens);
    checkColumnLists(tables, columnLists);
  }

  /** Creates the record of a key without column lists. */
  public ApiKeyRecord(String name, String sha256, List<String> tables) {
    this(name, sha256, tables, List.of(), null);
  }

  /** Returns the record of {@code key} for {@code patterns}, with no grant token in it yet. */
  public static ApiKeyRecord create(String name, String key, List<String> patterns) {
    List<String> tables = new ArrayList<>();
    List<String> columnLists = new ArrayList<>();
    for (String pattern : patterns) {
      ColumnList list = ColumnList.parse(pattern);
      tables.add(list == null ? pattern : list.table().toString());
      if (list != null) {
        columnLists.add(pattern);
      }
    }
    return columnLists.isEmpty()
        ? new ApiKeyRecord(name, ApiKeys.hashKey(key), tables)
        : new ApiKeyRecord(name, ApiKeys.hashColumnListKey(key), tables, columnLists, "");
  }

  public ApiKeyRecord withGrantTokens(TokenSet tokens) {
    return new ApiKeyRecord(name, sha256, tables, columnLists, tokens.toString());
  }

  public List<ColumnList> parseColumnLists() {
    return columnLists.stream().map(ApiKeyRecord::parseColumnList).toList();
  }

  /** Returns {@code tables}, each with its column list if it has one. */
  public List<String> formatPatterns() {
    List<String> patterns = new ArrayList<>(tables);
    columnLists.forEach(
        text -> patterns.set(tables.indexOf(parseColumnList(text).table().toString()), text));
    return patterns;
  }

  private static ColumnList parseColumnList(String text) {
    ColumnList list = ColumnList.parse(text);
    if (list == null) {
      throw new IllegalArgumentException("'" + text + "' has no column list");
    }
    return list;
  }

  private static void checkColumnLists(List<String> tables, List<String> columnLists) {
    List<TableName> names =
        tables.stream()
            .filter(pattern -> !pattern.equals(Principal.ALL_TABLES))
            .map(TableName::parse)
            .toList();
    Set<TableName> listedTables = new HashSet<>();
    for (String text : columnLists) {
      TableName table = parseColumnList(text).table();
      if (!listedTables.add(table)
          || !tables.contains(table.toString())
          || Collections.frequency(names, table) > 1
          || tables.contains(Principal.ALL_TABLES)
          || names.contains(table.toWildcard())) {
        throw new IllegalArgumentException(
            "table " + table + " has a column list, so exactly one pattern must cover it");
      }
    }
  }

  /** Returns {@code name} if a service key may have it, and throws otherwise. */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "key name must be 1 to 64 letters, digits, '.', '_' or '-'");
    }
    if (ApiKeys.isBuiltIn(name)) {
      throw new IllegalArgumentException(
          "key name '" + name + "' is reserved for a key in secrets.yaml");
    }
    return name;
  }

  private static void checkPattern(TableName pattern) {
    if (pattern.database().contains("*")
        || (pattern.table().contains("*") && !pattern.table().equals("*"))) {
      throw new IllegalArgumentException(
          "table pattern '" + pattern + "' is not of the form DB.TABLE, DB.* or *");
    }
  }

  Principal toPrincipal(BooleanSupplier isKeyCurrent) {
    return new Principal(
        name, tables, parseColumnLists(), TokenSet.parse(grantTokens), false, isKeyCurrent);
  }
}
