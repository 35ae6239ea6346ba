package io.tidemark.server.security;

import io.tidemark.protocol.row.TableName;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * The stored form of a service's API key. Immutable.
 *
 * @param sha256 the result of {@link ApiKeys#hashKey}; the key itself is never stored
 * @param tables patterns of the form {@code *}, {@code db.*} or {@code db.table}
 */
public record ApiKeyRecord(String name, String sha256, List<String> tables) {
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
    return new Principal(name, tables, false, isKeyCurrent);
  }
}
