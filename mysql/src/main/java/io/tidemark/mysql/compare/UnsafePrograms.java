package io.tidemark.mysql.compare;

import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the triggers and functions that have a {@link Defect}, themselves or through procedures.
 * Thread-safe.
 */
public final class UnsafePrograms {
  /** What a program can make MySQL log wrongly. */
  public enum Defect {
    /** It creates or drops a temporary table or runs ROLLBACK TO, and its statement fails. */
    FAILED_STATEMENT("TEMPORARY|ROLLBACK"),
    /** It sets {@code foreign_key_checks}, whose value InnoDB keeps until the statement's end. */
    FOREIGN_KEY_CHECKS("FOREIGN_KEY_CHECKS");

    private final String pattern;

    Defect(String pattern) {
      this.pattern = pattern;
    }
  }

  private static final String PROGRAMS_SQL =
      """
      SELECT 'TRIGGER', TRIGGER_SCHEMA, TRIGGER_NAME, SQL_MODE + 0, EVENT_OBJECT_TABLE
      FROM information_schema.TRIGGERS
      WHERE TRIGGER_SCHEMA NOT IN %1$s AND REGEXP_LIKE(ACTION_STATEMENT, '%2$s', 'i')
      UNION ALL
      SELECT ROUTINE_TYPE, ROUTINE_SCHEMA, ROUTINE_NAME, SQL_MODE + 0, NULL
      FROM information_schema.ROUTINES
      WHERE ROUTINE_SCHEMA NOT IN %1$s AND REGEXP_LIKE(ROUTINE_DEFINITION, '%2$s', 'i')
      """
          .formatted(SystemDatabases.SQL_LIST, "%1$s");

  private record Program(String type, TableName name, @Nullable String triggerTable) {
    boolean isProcedure() {
      return type.equals("procedure");
    }
  }

  private final Map<Program, String> causesByProgram = new HashMap<>();
  private final Map<TableName, List<Program>> callersByProcedure = new HashMap<>();
  private final Set<Program> scannedPrograms = new HashSet<>();
  private final Set<TableName> triggerTables = new HashSet<>();
  private final Set<TableName> functions = new HashSet<>();
  private final Defect defect;

  private UnsafePrograms(Defect defect) {
    this.defect = defect;
  }

  /** Reads the server's current programs. DDL that holds its locks can block the call. */
  public static UnsafePrograms readPrograms(Connection connection, Defect defect)
      throws SQLException {
    UnsafePrograms programs = new UnsafePrograms(defect);
    programs.scanPrograms(connection, defect.pattern);
    if (!programs.causesByProgram.isEmpty()) {
      programs.scanPrograms(connection, "CALL");
      programs.addCallers();
    }
    for (Program program : programs.causesByProgram.keySet()) {
      if (program.triggerTable() != null) {
        programs.triggerTables.add(
            new TableName(program.name().database(), program.triggerTable()));
      } else if (!program.isProcedure()) {
        programs.functions.add(normalizeName(program.name()));
      }
    }
    return programs;
  }

  public boolean isEmpty() {
    return triggerTables.isEmpty() && functions.isEmpty();
  }

  /** Returns whether one of {@code tables} has such a trigger. */
  public boolean hasTrigger(Collection<TableName> tables) {
    return !Collections.disjoint(triggerTables, tables);
  }

  /** Returns whether one of {@code names} denotes such a function. */
  public boolean hasFunction(Collection<TableName> names) {
    return names.stream().map(UnsafePrograms::normalizeName).anyMatch(functions::contains);
  }

  public boolean hasAnyFunction() {
    return !functions.isEmpty();
  }

  /** Returns one warning for each trigger and function with {@link Defect#FAILED_STATEMENT}. */
  public static List<String> listWarnings(Connection connection) throws SQLException {
    return readPrograms(connection, Defect.FAILED_STATEMENT).causesByProgram.entrySet().stream()
        .filter(entry -> !entry.getKey().isProcedure())
        .map(
            entry ->
                "%s %s %s; if its statement fails, MySQL can log other rows than it keeps"
                    .formatted(entry.getKey().type(), entry.getKey().name(), entry.getValue()))
        .sorted()
        .toList();
  }

  /** Scans the programs whose bodies match the regular expression {@code pattern}. */
  private void scanPrograms(Connection connection, String pattern) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(PROGRAMS_SQL.formatted(pattern))) {
      while (result.next()) {
        TableName name = new TableName(result.getString(2), result.getString(3));
        Program program =
            new Program(result.getString(1).toLowerCase(Locale.ROOT), name, result.getString(5));
        if (scannedPrograms.add(program)) {
          scanBody(program, readSource(connection, program), result.getLong(4));
        }
      }
    }
  }

  /** {@code information_schema} has bodies without the escapes of their quotes. */
  private static String readSource(Connection connection, Program program) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result =
          statement.executeQuery("SHOW CREATE " + program.type() + " " + program.name().toSql());
      return result.next() ? result.getString(3) : "";
    }
  }

  private void scanBody(Program program, String source, long sqlMode) {
    // The name can be quoted or in a hint, so no token shows it reliably.
    if (source.toUpperCase(Locale.ROOT).contains(Defect.FOREIGN_KEY_CHECKS.pattern)) {
      addCause(program, Defect.FOREIGN_KEY_CHECKS, "sets foreign_key_checks");
    }
    SqlTokenizer tokens = new SqlTokenizer(source, sqlMode);
    while (!tokens.isAtEnd()) {
      switch (tokens.readKeyword()) {
        case "CREATE", "DROP" -> {
          if (tokens.acceptKeyword("TEMPORARY")) {
            addCause(program, Defect.FAILED_STATEMENT, "creates or drops a temporary table");
          }
        }
        case "ROLLBACK" -> {
          tokens.acceptKeyword("WORK");
          if (tokens.acceptKeyword("TO")) {
            addCause(program, Defect.FAILED_STATEMENT, "runs ROLLBACK TO");
          }
        }
        case "CALL" ->
            callersByProcedure
                .computeIfAbsent(
                    normalizeName(tokens.readQualifiedName(program.name().database())),
                    name -> new ArrayList<>())
                .add(program);
        default -> {}
      }
    }
  }

  private void addCause(Program program, Defect foundDefect, String cause) {
    if (foundDefect == defect) {
      causesByProgram.putIfAbsent(program, cause);
    }
  }

  private void addCallers() {
    Deque<Map.Entry<Program, String>> pending =
        new ArrayDeque<>(Map.copyOf(causesByProgram).entrySet());
    while (!pending.isEmpty()) {
      Map.Entry<Program, String> callee = pending.removeFirst();
      for (Program caller :
          callersByProcedure.getOrDefault(normalizeName(callee.getKey().name()), List.of())) {
        if (callee.getKey().isProcedure()
            && causesByProgram.putIfAbsent(caller, callee.getValue()) == null) {
          pending.add(Map.entry(caller, callee.getValue()));
        }
      }
    }
  }

  /** The names of routines are not case-sensitive. */
  private static TableName normalizeName(TableName name) {
    return new TableName(name.database(), name.table().toLowerCase(Locale.ROOT));
  }
}
