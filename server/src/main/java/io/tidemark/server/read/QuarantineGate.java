package io.tidemark.server.read;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.quarantine.QuarantinedException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses the queries and waits that a copy's quarantined tables could make wrong. Thread-safe. */
final class QuarantineGate {
  private final ShardCopy copy;
  private final QuarantineSet quarantine;

  QuarantineGate(ShardCopy copy) {
    this.copy = copy;
    quarantine = copy.watermarks().quarantine();
  }

  /**
   * Throws if this copy's MySQL must not be offered for SQL. Call it after reading {@code visible}.
   */
  void checkWait() {
    QuarantineState state = quarantine.getState();
    if ((!state.marks().isEmpty() || state.cloneReason() != null)
        && (!isPrimary()
            || state.marks().values().stream().anyMatch(QuarantineMark::appliesToPrimary))) {
      // The API key need not allow the table, so the error does not name it.
      throw QuarantinedException.createError("a table", isPrimary());
    }
  }

  /** Returns whether MySQL may differ from the log in a requested table, in any role. */
  boolean hasMark(List<ReadRequest> requests) {
    return !quarantine.isEmpty()
        && requests.stream().anyMatch(request -> quarantine.findMark(request.table()) != null);
  }

  /** Throws if a query is futile, and returns the argument for {@link #checkResults}. */
  long checkQuery(List<ReadRequest> requests) {
    long releaseCount = quarantine.getReleaseCount();
    for (ReadRequest request : requests) {
      Set<Key> quarantinedKeys = findQuarantinedKeys(request);
      if (quarantinedKeys != null && request.keys().stream().anyMatch(quarantinedKeys::contains)) {
        throw createRowError(request.table());
      }
    }
    return releaseCount;
  }

  /** Throws if any row of {@code results} may have been quarantined since {@link #checkQuery}. */
  void checkResults(List<ReadRequest> requests, List<RowSet> results, long releaseCount) {
    for (int index = 0; index < requests.size(); index++) {
      checkResult(requests.get(index), results.get(index), releaseCount);
    }
  }

  private void checkResult(ReadRequest request, RowSet rows, long releaseCount) {
    TableName table = request.table();
    List<Key> keys = request.keys();
    Set<Key> quarantinedKeys = findQuarantinedKeys(request);
    for (int index = 0; quarantinedKeys != null && index < keys.size(); index++) {
      Row row = rows.rows()[index];
      // Under a collation, an absent key can equal a quarantined one that has other bytes.
      boolean isAmbiguous =
          row == null
              && !hasOnlyIntegerKeys(rows)
              && !rows.cachePolicy().comparesByBytes(rows.schema(), List.of());
      if (isAmbiguous
          || quarantinedKeys.contains(
              row == null ? rows.schema().normalizeKey(keys.get(index)) : row.getKey())) {
        throw createRowError(table);
      }
    }
    if (quarantine.getReleaseCount() != releaseCount && !isPrimary()) {
      throw createRowError(table);
    }
  }

  /**
   * Returns null if the table is not quarantined. Throws if all of its rows are, or if one is that
   * could match a {@code where}.
   */
  private @Nullable Set<Key> findQuarantinedKeys(ReadRequest request) {
    TableName table = request.table();
    QuarantineMark mark = quarantine.findMark(table);
    if (mark == null || (isPrimary() && !mark.appliesToPrimary())) {
      return null;
    }
    if (mark.keys() == null || request.isWhere()) {
      throw QuarantinedException.createError("table " + table, isPrimary());
    }
    return mark.keys();
  }

  private static boolean hasOnlyIntegerKeys(RowSet rows) {
    return rows.schema().getPrimaryKeyColumns().stream()
        .allMatch(column -> column.type().getValueKind() == ValueKind.INTEGER);
  }

  private TidemarkException createRowError(TableName table) {
    return QuarantinedException.createError("a requested row of table " + table, isPrimary());
  }

  private boolean isPrimary() {
    return copy.getRole() == NodeRole.PRIMARY;
  }
}
