package io.tidemark.mysql.control;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Fills MySQL's time zone tables with the rules of this JDK, which unlike the system's {@code
 * zoneinfo} directory is on every node. Stateless.
 */
public final class TimeZoneTables {
  /** MySQL converts no time before 1970. */
  private static final Instant FIRST_TIME = Instant.parse("1969-12-30T00:00:00Z");

  /** The end of the range of TIMESTAMP, and of the rules that {@code mysql_tzinfo_to_sql} loads. */
  private static final Instant LAST_TIME = Instant.ofEpochSecond(Integer.MAX_VALUE);

  /** Names of the IANA database that the JDK has only as aliases. */
  private static final List<String> SHORT_NAMES = List.of("EST", "HST", "MST");

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The offset from {@code epochSeconds} on. */
  private record Period(long epochSeconds, int offsetSeconds) {}

  private TimeZoneTables() {}

  /** Returns the version of the JDK's rules, such as {@code 2025b}. */
  public static String getVersion() {
    return ZoneRulesProvider.getVersions("UTC").lastKey();
  }

  /** Replaces the rules on the primary at {@code endpoint}, in one transaction that replicates. */
  public static void updateTables(MysqlEndpoint endpoint) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      // The node's account can also write while a primary is promoted or steps down.
      if (!session.execute(TIMEOUT, "SELECT 1 FROM DUAL WHERE @@read_only").isEmpty()) {
        throw new SQLException("the server is not the primary");
      }
      for (String sql : formatStatements()) {
        session.execute(TIMEOUT, sql);
      }
    }
  }

  /** Returns the transaction that loads all zones. It keeps the zones of other names. */
  static List<String> formatStatements() {
    Set<String> names = new TreeSet<>(ZoneId.getAvailableZoneIds());
    names.addAll(SHORT_NAMES);
    Map<List<Period>, List<String>> namesByPeriods = new LinkedHashMap<>();
    for (String name : names) {
      namesByPeriods
          .computeIfAbsent(
              listPeriods(ZoneId.of(name, ZoneId.SHORT_IDS).getRules()), key -> new ArrayList<>())
          .add(name);
    }
    List<String> statements = new ArrayList<>();
    statements.add("START TRANSACTION");
    statements.add(
        "SELECT IFNULL(MAX(Time_zone_id), 0) INTO @last_id FROM mysql.time_zone FOR UPDATE");
    statements.add("SET @id = @last_id");
    namesByPeriods.forEach((periods, aliases) -> addZone(statements, periods, aliases));
    // MySQL lets no statement write one of these tables and read another.
    statements.add("SET group_concat_max_len = 1 << 24");
    statements.add(
        "SELECT GROUP_CONCAT(DISTINCT Time_zone_id) INTO @kept_ids FROM mysql.time_zone_name WHERE Time_zone_id <= @last_id");
    for (String table : List.of("time_zone_transition", "time_zone_transition_type", "time_zone")) {
      statements.add(
          "DELETE FROM mysql.%s WHERE Time_zone_id <= @last_id AND NOT FIND_IN_SET(Time_zone_id, IFNULL(@kept_ids, ''))"
              .formatted(table));
    }
    statements.add("COMMIT");
    return statements;
  }

  /** MySQL uses the first type before the first transition, and reads no other column of a type. */
  private static void addZone(List<String> statements, List<Period> periods, List<String> names) {
    List<Integer> offsets = periods.stream().map(Period::offsetSeconds).distinct().toList();
    StringJoiner types = new StringJoiner(",");
    offsets.forEach(
        offset -> types.add("(@id," + offsets.indexOf(offset) + "," + offset + ",0,'')"));
    statements.add("SET @id = @id + 1");
    statements.add("INSERT INTO mysql.time_zone VALUES (@id, 'N')");
    statements.add(
        names.stream()
            .map(name -> "('" + name + "',@id)")
            .collect(Collectors.joining(",", "REPLACE INTO mysql.time_zone_name VALUES ", "")));
    statements.add("INSERT INTO mysql.time_zone_transition_type VALUES " + types);
    if (periods.size() > 1) {
      statements.add(
          periods.stream()
              .skip(1)
              .map(
                  period ->
                      "(@id,"
                          + period.epochSeconds()
                          + ","
                          + offsets.indexOf(period.offsetSeconds())
                          + ")")
              .collect(
                  Collectors.joining(",", "INSERT INTO mysql.time_zone_transition VALUES ", "")));
    }
  }

  private static List<Period> listPeriods(ZoneRules rules) {
    List<Period> periods = new ArrayList<>();
    periods.add(
        new Period(FIRST_TIME.getEpochSecond(), rules.getOffset(FIRST_TIME).getTotalSeconds()));
    for (ZoneOffsetTransition transition = rules.nextTransition(FIRST_TIME);
        transition != null && transition.getInstant().isBefore(LAST_TIME);
        transition = rules.nextTransition(transition.getInstant())) {
      periods.add(
          new Period(transition.toEpochSecond(), transition.getOffsetAfter().getTotalSeconds()));
    }
    return periods;
  }
}
