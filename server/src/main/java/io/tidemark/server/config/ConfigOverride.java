package io.tidemark.server.config;

import io.tidemark.mysql.control.MysqlOptions;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of {@code config set}, which supersedes that of {@code cluster.yaml}. Immutable.
 *
 * @param shard null for all shards; a shard's own value has precedence
 * @param key a result of {@link #normalizeKey}
 */
public record ConfigOverride(@Nullable Integer shard, String key, String value) {
  public static final String MYSQL_PREFIX = "mysql_options.";

  private static final String SETTINGS_PREFIX = "settings.";
  private static final int MAX_VALUE_LENGTH = 4096;
  private static final Pattern SETTING_KEY = Pattern.compile("[a-z0-9_]{1,64}\\.[a-z0-9_]{1,64}");

  /** MySQL does not start if one of these differs from its data's. */
  private static final Set<String> FIXED_OPTIONS =
      Set.of("lower_case_table_names", "innodb_page_size", "innodb_data_file_path");

  public ConfigOverride {
    if (key == null || value == null || value.length() > MAX_VALUE_LENGTH) {
      throw new IllegalArgumentException(
          "expected a key, and a value of at most " + MAX_VALUE_LENGTH + " characters");
    }
    key = normalizeKey(key);
  }

  /**
   * Returns a setting as {@code section.name}, and a MySQL option with {@link #MYSQL_PREFIX}. The
   * argument may omit that prefix from a name without a dot.
   */
  public static String normalizeKey(String key) {
    if (key.startsWith(MYSQL_PREFIX) || !key.contains(".")) {
      String name = MysqlOptions.normalizeName(removePrefix(key, MYSQL_PREFIX));
      MysqlOptions.checkUserOption(name);
      if (FIXED_OPTIONS.contains(removePrefix(name, "loose_"))) {
        throw new IllegalArgumentException(
            "MySQL option " + name + " cannot change once a shard has data");
      }
      return MYSQL_PREFIX + name;
    }
    String settingKey = removePrefix(key, SETTINGS_PREFIX);
    if (!SETTING_KEY.matcher(settingKey).matches()) {
      throw new IllegalArgumentException("'" + key + "' is not a setting such as read.max_wait");
    }
    return settingKey;
  }

  /** Returns whether this is the value of {@code otherKey} for exactly {@code otherShard}. */
  public boolean matches(@Nullable Integer otherShard, String otherKey) {
    return Objects.equals(shard, otherShard) && key.equals(otherKey);
  }

  private static String removePrefix(String text, String prefix) {
    return text.startsWith(prefix) ? text.substring(prefix.length()) : text;
  }
}
