package io.tidemark.server.log;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.ConversionSummary.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a table's conversions follow it through renames, so that a read needs only those under the
 * name that it reads. The leader passes it each DDL statement in log order. Not thread-safe.
 */
public final class TableMoveTracker {
  /** Includes uncommitted statements, whose positions only give their order. */
  private ConversionSummary summary;

  private long lastPosition;

  /** Creates a tracker for the statements that follow the end of {@code log}. */
  public TableMoveTracker(CommittedLog log) {
    summary = log.getConversions();
    lastPosition = log.getLastPosition();
  }

  /** Returns a statement's {@code conversions}, preceded by those of the tables that it renames. */
  public List<ColumnConversion> addStatement(List<ColumnConversion> conversions) {
    List<ColumnConversion> result = new ArrayList<>();
    for (ColumnConversion move : conversions) {
      if (move.source() != null) {
        findInheritedConversions(move.source(), move.table())
            .forEach(conversion -> result.add(conversion.withTable(move.table())));
      }
    }
    conversions.stream().filter(conversion -> !isRedundant(conversion)).forEach(result::add);
    summary = summary.extendBy(++lastPosition, result);
    return result;
  }

  /** The release of a name without conversions would only evict entries from the summary. */
  private boolean isRedundant(ColumnConversion conversion) {
    if (!releasesName(conversion)) {
      return false;
    }
    List<ColumnConversion> earlier = summary.listConversions(conversion.table(), 0, lastPosition);
    return earlier.isEmpty() || releasesName(earlier.get(earlier.size() - 1));
  }

  private static boolean releasesName(ColumnConversion conversion) {
    return conversion.effect() == Effect.NAME_REASSIGNED && conversion.source() == null;
  }

  /**
   * Returns the conversions of the table {@code source} since it last had the name {@code target}.
   * If it never had that name, its rows are copies, which a comparison of the signatures judges, so
   * only its replaced columns are returned.
   */
  private Stream<ColumnConversion> findInheritedConversions(TableName source, TableName target) {
    List<Entry> entries = summary.getEntries();
    Deque<ColumnConversion> history = new ArrayDeque<>();
    TableName name = source;
    long movePosition = Long.MAX_VALUE;
    for (int index = entries.size() - 1; index >= 0 && name != null; index--) {
      Entry entry = entries.get(index);
      ColumnConversion conversion = entry.conversion();
      if (entry.position() >= movePosition || !conversion.table().equals(name)) {
        continue;
      }
      if (conversion.effect() != Effect.NAME_REASSIGNED) {
        history.addFirst(conversion);
      } else if (target.equals(conversion.source())) {
        // The rename also reverts the replacements in the tables that had the name meanwhile.
        List<ColumnConversion> reverted =
            summary.listConversions(target, entry.position() - 1, lastPosition);
        return Stream.concat(selectReplacements(reverted.stream()), history.stream());
      } else {
        name = conversion.source();
        movePosition = entry.position();
      }
    }
    return selectReplacements(history.stream());
  }

  private static Stream<ColumnConversion> selectReplacements(Stream<ColumnConversion> conversions) {
    return conversions.filter(conversion -> conversion.effect() == Effect.REPLACED).distinct();
  }
}
