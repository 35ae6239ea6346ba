package io.tidemark.server.config;

import io.tidemark.mysql.control.MysqlOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@link ConfigOverride}s that apply to one shard. A node keeps them in its data directory, so
 * that its start needs no other node. Immutable.
 */
public record ShardOverrides(Map<String, String> valuesByKey) {
  public static final ShardOverrides NONE = new ShardOverrides(Map.of());

  private static final String FILE_NAME = "overrides.yaml";

  public ShardOverrides {
    valuesByKey = Map.copyOf(valuesByKey);
  }

  public static ShardOverrides select(List<ConfigOverride> overrides, int shard) {
    Map<String, String> values = new TreeMap<>();
    overrides.stream()
        .filter(override -> override.shard() == null || override.shard() == shard)
        .sorted(Comparator.comparing(override -> override.shard() != null))
        .forEach(override -> values.put(override.key(), override.value()));
    return new ShardOverrides(values);
  }

  static ShardOverrides load(Path dataDirectory) {
    Path file = dataDirectory.resolve(FILE_NAME);
    Map<String, String> values = new TreeMap<>();
    if (Files.exists(file)) {
      ConfigValue.load(file).asMap().forEach((key, value) -> values.put(key, value.asString()));
    }
    return new ShardOverrides(values);
  }

  /** Writes the file, unless it has these values. */
  public void save(Path dataDirectory) throws IOException {
    if (!equals(load(dataDirectory))) {
      PrivateFiles.write(
          dataDirectory.resolve(FILE_NAME), ConfigValue.formatYaml(new TreeMap<>(valuesByKey)));
    }
  }

  Map<String, String> applyToMysqlOptions(ConfigValue fileOptions) {
    Map<String, String> options = new LinkedHashMap<>();
    fileOptions.asMap().forEach((name, value) -> options.put(name, value.asString()));
    options
        .keySet()
        .removeIf(
            name ->
                valuesByKey.containsKey(
                    ConfigOverride.MYSQL_PREFIX + MysqlOptions.normalizeName(name)));
    new TreeMap<>(valuesByKey)
        .forEach(
            (key, value) -> {
              if (key.startsWith(ConfigOverride.MYSQL_PREFIX)) {
                options.put(key.substring(ConfigOverride.MYSQL_PREFIX.length()), value);
              }
            });
    return options;
  }

  ConfigValue applyToSettings(ConfigValue fileSettings) {
    Map<String, Map<String, Object>> sections = new LinkedHashMap<>();
    valuesByKey.forEach(
        (key, value) -> {
          if (!key.startsWith(ConfigOverride.MYSQL_PREFIX)) {
            String[] names = key.split("\\.", 2);
            sections
                .computeIfAbsent(names[0], name -> fileSettings.get(name).toPlainMap())
                .put(names[1], value);
          }
        });
    if (sections.isEmpty()) {
      return fileSettings; // Its errors have line numbers.
    }
    Map<String, Object> merged = fileSettings.toPlainMap();
    merged.putAll(sections);
    return ConfigValue.of(merged);
  }
}
