package io.tidemark.cli.operator;

import io.tidemark.server.gateway.ShardRanges;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** One shard's definitions, by a name such as {@code TABLE `shop`.`orders`}. Immutable. */
record ShardSchema(Map<String, String> definitionsByName) {
  private static final String OBJECTS_QUERY =
      """
      SELECT * FROM (
        SELECT 'DATABASE' kind, schema_name db, '' name FROM information_schema.schemata
        UNION ALL SELECT IF(table_type = 'VIEW', 'VIEW', 'TABLE'), table_schema, table_name FROM information_schema.tables
        UNION ALL SELECT 'TRIGGER', trigger_schema, trigger_name FROM information_schema.triggers
        UNION ALL SELECT CONCAT(routine_type), routine_schema, routine_name FROM information_schema.routines
        UNION ALL SELECT 'EVENT', event_schema, event_name FROM information_schema.events
      ) objects WHERE db NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')\
      """;

  /** Reads the definitions that the account of {@code connection} may see. */
  static ShardSchema read(Connection connection) throws SQLException {
    Map<String, String> definitions = new TreeMap<>();
    try (Statement listing = connection.createStatement();
        Statement statement = connection.createStatement();
        ResultSet objects = listing.executeQuery(OBJECTS_QUERY)) {
      while (objects.next()) {
        String kind = objects.getString("kind");
        String suffix = kind.equals("DATABASE") ? "" : "." + quoteName(objects.getString("name"));
        String name = kind + " " + quoteName(objects.getString("db")) + suffix;
        int column =
            switch (kind) {
              case "DATABASE", "TABLE", "VIEW" -> 2;
              case "EVENT" -> 4;
              default -> 3;
            };
        try (ResultSet definition = statement.executeQuery("SHOW CREATE " + name)) {
          String text = definition.next() ? definition.getString(column) : null;
          if (text == null) {
            throw new SQLException("the account may not see the definition of " + name);
          }
          definitions.put(name, removeShardState(text));
        }
      }
    }
    return new ShardSchema(definitions);
  }

  /** Returns the lines in which a definition differs from that of the most shards. */
  static List<String> formatDifferences(List<ShardSchema> schemas) {
    var names = new TreeSet<String>();
    schemas.forEach(schema -> names.addAll(schema.definitionsByName.keySet()));
    List<String> lines = new ArrayList<>();
    for (String name : names) {
      Map<String, List<Integer>> shardsByText = new LinkedHashMap<>();
      for (int shard = 0; shard < schemas.size(); shard++) {
        String text = schemas.get(shard).definitionsByName.getOrDefault(name, "");
        shardsByText.computeIfAbsent(text, unused -> new ArrayList<>()).add(shard);
      }
      var common =
          Collections.max(
              shardsByText.entrySet(), Comparator.comparingInt(entry -> entry.getValue().size()));
      shardsByText.forEach(
          (text, shards) -> {
            if (!text.equals(common.getKey())) {
              lines.add(
                  "%s on shards %s (+) differs from shards %s (-):"
                      .formatted(
                          name, ShardRanges.format(shards), ShardRanges.format(common.getValue())));
              lines.addAll(
                  listChangedLines(common.getKey().lines().toList(), text.lines().toList()));
            }
          });
    }
    return lines;
  }

  /** Omits the lines with which both definitions start and end. */
  private static List<String> listChangedLines(List<String> first, List<String> second) {
    int maxCount = Math.min(first.size(), second.size());
    int start = 0;
    while (start < maxCount && first.get(start).equals(second.get(start))) {
      start++;
    }
    int endCount = 0;
    while (start + endCount < maxCount
        && first
            .get(first.size() - 1 - endCount)
            .equals(second.get(second.size() - 1 - endCount))) {
      endCount++;
    }
    List<String> lines = new ArrayList<>();
    first.subList(start, first.size() - endCount).forEach(line -> lines.add("- " + line));
    second.subList(start, second.size() - endCount).forEach(line -> lines.add("+ " + line));
    return lines;
  }

  /** Removes a table's counter, and an event's start, which defaults to its creation time. */
  private static String removeShardState(String definition) {
    return definition
        .replaceFirst("(?m)^(\\).* ENGINE=\\w+) AUTO_INCREMENT=\\d+", "$1")
        .replaceFirst("( ON SCHEDULE EVERY .*?) STARTS '[^']*'", "$1");
  }

  private static String quoteName(String name) {
    return '`' + name.replace("`", "``") + '`';
  }
}
