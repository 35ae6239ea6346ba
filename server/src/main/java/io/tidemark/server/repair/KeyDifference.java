package io.tidemark.server.repair;

import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that each copy has under one key. A keyless row is its own key, and can occur several
 * times. Immutable.
 *
 * @param identity see {@link TableQueries#formatVersionQuery}
 */
record KeyDifference(
    String identity,
    RowKey key,
    List<RowVersion> primaryRows,
    NavigableMap<String, List<RowVersion>> rowsByReplica) {

  /**
   * Equal rows of one copy.
   *
   * @param digest the hash of the stored columns
   * @param baseDigest the hash of the columns that are not generated
   */
  record RowVersion(String digest, String baseDigest, long count, long sizeBytes) {}

  /**
   * Returns the keys that differ among results of a version query, the first being the primary's.
   */
  static List<KeyDifference> findDifferences(
      List<RowKey> keys,
      boolean isKeyless,
      List<RawRow> primaryResult,
      Map<String, List<RawRow>> replicaResults) {
    Map<String, RowKey> keysByIdentity = new LinkedHashMap<>();
    Stream.concat(primaryResult.stream(), replicaResults.values().stream().flatMap(List::stream))
        .forEach(
            row ->
                keysByIdentity.put(
                    row.getString(0),
                    isKeyless
                        ? new RowKey(List.of(row.getString(5)))
                        : keys.get((int) row.getLong(0))));
    Map<String, List<RowVersion>> primaryVersions = groupVersions(primaryResult);
    Map<String, Map<String, List<RowVersion>>> replicaVersions = new HashMap<>();
    replicaResults.forEach((nodeId, rows) -> replicaVersions.put(nodeId, groupVersions(rows)));
    List<KeyDifference> differences = new ArrayList<>();
    keysByIdentity.forEach(
        (identity, key) -> {
          NavigableMap<String, List<RowVersion>> rowsByReplica = new TreeMap<>();
          replicaVersions.forEach(
              (nodeId, versions) ->
                  rowsByReplica.put(nodeId, versions.getOrDefault(identity, List.of())));
          differences.add(
              new KeyDifference(
                  identity, key, primaryVersions.getOrDefault(identity, List.of()), rowsByReplica));
        });
    differences.removeIf(difference -> difference.listDifferingNodeIds().isEmpty());
    return differences;
  }

  List<String> listDifferingNodeIds() {
    return rowsByReplica.keySet().stream()
        .filter(
            nodeId -> !countSurplusRows(nodeId).isEmpty() || !countMissingRows(nodeId).isEmpty())
        .toList();
  }

  /** Returns whether the primary's rows may replace the replicas'. */
  boolean isRepairable(CopyTrust trust) {
    return trust.mayOverwrite(
        listDifferingNodeIds(),
        nodeId -> subtractRows(getRows(nodeId), primaryRows, RowVersion::baseDigest).isEmpty());
  }

  /**
   * Returns the replica whose rows are the old rows of the repair's events, or null for no events.
   * If a replica equals the primary, consumers already have the primary's rows. An event of a key
   * is then redundant and corrects the caches, but one of a keyless row would change its count.
   * They also have the primary's generated values, which no replica's row can name.
   */
  @Nullable String findEventSourceId(boolean isKeyless) {
    List<String> nodeIds = listDifferingNodeIds();
    boolean hasEqualCount = countRows(getRows(nodeIds.get(0))) == countRows(primaryRows);
    return isKeyless && (hasEqualCount || nodeIds.size() < rowsByReplica.size())
        ? null
        : nodeIds.get(0);
  }

  List<RowVersion> getRows(String replicaId) {
    return Objects.requireNonNull(rowsByReplica.get(replicaId), replicaId);
  }

  /** Returns by digest how many more rows the replica has than the primary. */
  Map<String, Long> countSurplusRows(String replicaId) {
    return subtractRows(getRows(replicaId), primaryRows, RowVersion::digest);
  }

  /** Returns by digest how many more rows the primary has than the replica. */
  Map<String, Long> countMissingRows(String replicaId) {
    return subtractRows(primaryRows, getRows(replicaId), RowVersion::digest);
  }

  private static long countRows(List<RowVersion> rows) {
    return rows.stream().mapToLong(RowVersion::count).sum();
  }

  private static Map<String, Long> subtractRows(
      List<RowVersion> minuend,
      List<RowVersion> subtrahend,
      Function<RowVersion, String> getDigest) {
    Map<String, Long> counts = new HashMap<>();
    minuend.forEach(row -> counts.merge(getDigest.apply(row), row.count(), Long::sum));
    subtrahend.forEach(row -> counts.merge(getDigest.apply(row), -row.count(), Long::sum));
    counts.values().removeIf(count -> count <= 0);
    return counts;
  }

  private static Map<String, List<RowVersion>> groupVersions(List<RawRow> rows) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getString(0),
                Collectors.mapping(
                    row ->
                        new RowVersion(
                            row.getString(1), row.getString(2), row.getLong(3), row.getLong(4)),
                    Collectors.toList())));
  }
}
