package io.tidemark.server.security;

import java.util.List;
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
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "key name must be 1 to 64 letters, digits, '.', '_' or '-'");
    }
    if (ApiKeys.isBuiltIn(name)) {
      throw new IllegalArgumentException("key name '" + name + "' is reserved");
    }
    if (!SHA256.matcher(sha256).matches()) {
      throw new IllegalArgumentException("sha256 must be 64 lower-case hexadecimal digits");
    }
    if (tables.isEmpty() || tables.size() > MAX_TABLE_COUNT) {
      throw new IllegalArgumentException(
          "a key needs 1 to " + MAX_TABLE_COUNT + " table patterns, found " + tables.size());
    }
  }

  Principal toPrincipal() {
    return new Principal(name, tables, false);
  }
}
