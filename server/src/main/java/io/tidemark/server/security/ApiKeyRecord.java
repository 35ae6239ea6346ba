package io.tidemark.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a service's API key. Immutable.
 *
 * @param sha256 the result of {@link ApiKeys#hashKey}; the key itself is never stored
 * @param tables patterns of the form {@code *}, {@code db.*} or {@code db.table}, or with {@code
 *     grantTokens} a {@link ColumnList}
 * @param grantTokens a {@link TokenSet} of the shards' positions when the column lists were
 *     granted; null without any. With it, {@code sha256} is {@link ApiKeys#hashColumnListKey}
 */
public record ApiKeyRecord(
    String name,
    String sha256,
    List<String> tables,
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
      if (!pattern.equals(Principal.ALL_TABLES)
          && (grantTokens == null || ColumnList.parse(pattern) == null)) {
        checkPattern(TableName.parse(pattern));
      }
    }
    if (grantTokens != null
        && (parseColumnLists(tables).isEmpty()
            || TokenSet.parse(grantTokens).equals(TokenSet.EMPTY))) {
      throw new IllegalArgumentException(
          "grant_tokens needs a token and a table with a column list");
    }
  }

  /** Creates the record of a key without column lists. */
  public ApiKeyRecord(String name, String sha256, List<String> tables) {
    this(name, sha256, tables, null);
  }

  /** Returns the lists among {@code patterns}, or throws if another pattern covers one's table. */
  public static List<ColumnList> parseColumnLists(List<String> patterns) {
    List<ColumnList> lists = new ArrayList<>();
    List<TableName> names = new ArrayList<>();
    for (String pattern : patterns) {
      ColumnList list = ColumnList.parse(pattern);
      if (list != null) {
        lists.add(list);
        names.add(list.table());
      } else if (!pattern.equals(Principal.ALL_TABLES)) {
        names.add(TableName.parse(pattern));
      }
    }
    for (ColumnList list : lists) {
      if (patterns.contains(Principal.ALL_TABLES)
          || names.contains(list.table().toWildcard())
          || Collections.frequency(names, list.table()) > 1) {
        throw new IllegalArgumentException(
            "table " + list.table() + " has a column list, so no other pattern may cover it");
      }
    }
    return lists;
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
    return new Principal(name, tables, TokenSet.parse(grantTokens), false, isKeyCurrent);
  }
}
