package io.tidemark.server.conversion;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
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

  /** Creates a tracker for the statements that follow {@code lastPosition}. */
  public TableMoveTracker(ConversionSummary summary, long lastPosition) {
    this.summary = summary;
    this.lastPosition = lastPosition;
  }

  /** Returns a statement's {@code conversions}, preceded by those of the tables that it moves. */
  public List<ColumnConversion> addStatement(List<ColumnConversion> conversions) {
    List<ColumnConversion> result = new ArrayList<>();
    for (ColumnConversion move : conversions) {
      if (move.source() != null && move.effect() == Effect.PARTITION_EXCHANGED) {
        findReplacementsInCopy(move.source(), move.table())
            .forEach(conversion -> result.add(moveConversion(conversion, move.table(), List.of())));
      } else if (move.source() != null && move.isRename()) {
        List<ColumnConversion> differences =
            conversions.stream()
                .filter(next -> next.table().equals(move.table()) && !next.equals(move))
                .toList();
        findInheritedConversions(move.source(), move.table(), differences.isEmpty())
            .forEach(
                conversion -> result.add(moveConversion(conversion, move.table(), differences)));
      }
    }
    conversions.stream().filter(conversion -> !isRedundant(conversion)).forEach(result::add);
    summary = summary.extendBy(++lastPosition, result);
    return result;
  }

  /**
   * Returns the replaced and added columns of {@code source} at its first EXCHANGE PARTITION. Its
   * rows can be copies, so these also concern the tokens between those statements and the exchange.
   * A second exchange with {@code target} can revert them, so it returns them again.
   */
  private Stream<ColumnConversion> findReplacementsInCopy(TableName source, TableName target) {
    TableLineage incoming = TableLineage.traceOwner(summary, source);
    if (incoming.hasReceivedPartitionOf(target)) {
      return selectReplacements(incoming.listRevertibleReplacements());
    }
    return incoming.hasReceivedPartition()
        ? Stream.empty()
        : selectReplacements(incoming.listConversionsAfter(0));
  }

  /** Returns whether {@code conversion} would only evict entries from the summary. */
  private boolean isRedundant(ColumnConversion conversion) {
    if (conversion.effect() == Effect.EMPTIED) {
      TableLineage lineage = TableLineage.traceOwner(summary, conversion.table());
      return !lineage.hasRowsFromBeforeLastRename()
          && lineage.listRevertibleReplacements().isEmpty();
    }
    if (!conversion.releasesName()) {
      return false;
    }
    List<ColumnConversion> earlier = summary.listConversions(conversion.table(), 0, lastPosition);
    return earlier.isEmpty() || earlier.get(earlier.size() - 1).releasesName();
  }

  /**
   * Returns {@code conversion} under the name {@code target}, whose former and new table have the
   * {@code differences}.
   */
  private static ColumnConversion moveConversion(
      ColumnConversion conversion, TableName target, List<ColumnConversion> differences) {
    if (!conversion.isAddition()) {
      return conversion.withTable(target);
    }
    String column = conversion.column();
    boolean isNew =
        differences.stream()
            .anyMatch(next -> next.column().equalsIgnoreCase(column) && next.before() == null);
    return new ColumnConversion(
        target, column, isNew ? Effect.ADDED : Effect.ADDED_IN_COPY, null, null);
  }

  /**
   * Returns the conversions of the table {@code source} since it last had the name {@code target}.
   * If it never had that name, its rows are copies, which a comparison of the signatures judges, so
   * only its replaced and added columns are returned.
   *
   * @param hasEqualColumns whether the table that has the name now defines all columns alike
   */
  private Stream<ColumnConversion> findInheritedConversions(
      TableName source, TableName target, boolean hasEqualColumns) {
    TableLineage incoming = TableLineage.traceOwner(summary, source);
    long departurePosition = incoming.findLastDeparture(target);
    if (departurePosition == 0) {
      return selectReplacements(incoming.listConversionsAfter(0));
    }
    // The rename also reverts the replacements in the tables that had the name meanwhile.
    List<ColumnConversion> reverted =
        haveEqualKeys(incoming, target, hasEqualColumns)
            ? List.of()
            : summary.listConversions(target, departurePosition - 1, lastPosition);
    return Stream.concat(
        selectReplacements(reverted), incoming.listConversionsAfter(departurePosition).stream());
  }

  /**
   * Returns whether earlier replacements no longer distinguish {@code incoming} from the table that
   * last had the name {@code target}. The first exchange after a replacement, and its rollback,
   * never count as equal.
   */
  private boolean haveEqualKeys(TableLineage incoming, TableName target, boolean hasEqualColumns) {
    TableLineage outgoing = TableLineage.traceLastOwner(summary, target);
    long arrivalPosition = incoming.findLastArrival(target);
    return arrivalPosition > 0
        && !incoming.hasReplacementAfter(arrivalPosition)
        && !outgoing.hasReplacementAfter(arrivalPosition)
        && ((!incoming.hasReplacementAfter(0) && !outgoing.hasReplacementAfter(0))
            || (hasEqualColumns && !incoming.hasRowsFromBeforeLastRename()));
  }

  private static Stream<ColumnConversion> selectReplacements(List<ColumnConversion> conversions) {
    return conversions.stream().filter(TableLineage::isReplacement).distinct();
  }
}
