package io.tidemark.server.conversion;

import static io.tidemark.mysql.catalog.ColumnConversion.ALL_COLUMNS;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conversions that rows underwent in other tables, after a read's token and before
 * EXCHANGE PARTITION moved them into the table that is read. Not thread-safe, and for one use.
 */
public final class ExchangeTracer {
  /**
   * The table that had the name {@code table} just before {@code position}.
   *
   * @param isExchanged false if only renames lead to it, which log its conversions again
   */
  private record Origin(TableName table, long position, boolean isExchanged) {}

  private final Function<TableName, @Nullable List<LoggedConversion>> entryFinder;
  private final Predicate<TableName> hasLostConversions;
  private final Map<TableName, NavigableMap<Long, List<LoggedConversion>>> statementsByTable =
      new HashMap<>();
  private final Queue<Origin> pendingOrigins = new ArrayDeque<>();
  private final Set<Origin> visitedOrigins = new HashSet<>();
  private final List<LoggedConversion> result = new ArrayList<>();

  /**
   * Creates a tracer for one token.
   *
   * @param entryFinder gives a name's entries after the token, or null if they are not indexed
   */
  public ExchangeTracer(
      Function<TableName, @Nullable List<LoggedConversion>> entryFinder,
      Predicate<TableName> hasLostConversions) {
    this.entryFinder = entryFinder;
    this.hasLostConversions = hasLostConversions;
  }

  /**
   * Returns a table's {@code entries} and those of its exchanged rows in log order, or null if the
   * log must be indexed first.
   */
  public @Nullable List<LoggedConversion> traceEntries(List<LoggedConversion> entries) {
    result.addAll(entries);
    entries.forEach(entry -> enqueueSource(entry, false));
    while (!pendingOrigins.isEmpty()) {
      Origin origin = pendingOrigins.remove();
      NavigableMap<Long, List<LoggedConversion>> statements = statementsByTable.get(origin.table);
      if (statements == null) {
        List<LoggedConversion> found = entryFinder.apply(origin.table);
        if (found == null) {
          return null;
        }
        statements =
            found.stream()
                .collect(
                    Collectors.groupingBy(
                        LoggedConversion::position, TreeMap::new, Collectors.toList()));
        statementsByTable.put(origin.table, statements);
      }
      visitOrigin(origin, statements.headMap(origin.position, false));
    }
    result.sort(Comparator.comparingLong(LoggedConversion::position));
    return result;
  }

  /** Adds {@code statements} in reverse order, back to one that left the name without a table. */
  private void visitOrigin(Origin origin, NavigableMap<Long, List<LoggedConversion>> statements) {
    for (Map.Entry<Long, List<LoggedConversion>> statement :
        statements.descendingMap().entrySet()) {
      if (!visitedOrigins.add(new Origin(origin.table, statement.getKey(), origin.isExchanged))
          || releasesName(statement.getValue())) {
        return;
      }
      for (LoggedConversion entry : statement.getValue()) {
        enqueueSource(entry, origin.isExchanged);
        if (origin.isExchanged) {
          addEntry(entry);
        }
      }
    }
    if (origin.isExchanged && hasLostConversions.test(origin.table)) {
      var replacement =
          new ColumnConversion(origin.table, ALL_COLUMNS, Effect.REPLACED, null, null);
      result.add(new LoggedConversion(origin.position, replacement));
    }
  }

  /** The log omits the release of a name without earlier entries, but not its table's removal. */
  private static boolean releasesName(List<LoggedConversion> statement) {
    List<ColumnConversion> conversions =
        statement.stream().map(LoggedConversion::conversion).toList();
    return conversions.stream().noneMatch(ColumnConversion::isRename)
        && conversions.stream()
            .anyMatch(next -> next.releasesName() || next.effect() == Effect.TABLE_REMOVED);
  }

  private void addEntry(LoggedConversion entry) {
    ColumnConversion conversion = entry.conversion();
    if (conversion.isAddition()) {
      // The tables of an exchange have equal columns.
      var addition =
          new ColumnConversion(
              conversion.table(), conversion.column(), Effect.ADDED_IN_COPY, null, null);
      result.add(new LoggedConversion(entry.position(), addition));
    } else if (conversion.effect() != Effect.TABLE_REPLACED || conversion.before() != null) {
      // A rename to an unused name, which has no former definition, converts nothing.
      result.add(entry);
    }
  }

  private void enqueueSource(LoggedConversion entry, boolean isExchanged) {
    TableName source = entry.conversion().source();
    if (source != null) {
      pendingOrigins.add(
          new Origin(source, entry.position(), isExchanged || !entry.conversion().isRename()));
    }
  }
}
