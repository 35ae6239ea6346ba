package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests of several reads as one load: one request for all keys of a {@link QueryShape}, and
 * each distinct {@code where} once. Immutable after construction.
 */
final class MergedRequests {
  private record KeyGroup(int requestIndex, Map<Key, Integer> rowIndexes) {}

  private final List<ReadRequest> requests = new ArrayList<>();
  private final Map<QueryShape, KeyGroup> keyGroups = new LinkedHashMap<>();
  private final Map<ReadRequest, Integer> whereIndexes = new LinkedHashMap<>();

  MergedRequests(List<ReadRequest> originalRequests) {
    for (ReadRequest request : originalRequests) {
      if (request.isWhere()) {
        whereIndexes.putIfAbsent(request, whereIndexes.size());
      } else {
        Map<Key, Integer> rowIndexes =
            keyGroups
                .computeIfAbsent(
                    QueryShape.of(request),
                    shape -> new KeyGroup(keyGroups.size(), new LinkedHashMap<>()))
                .rowIndexes();
        request.keys().forEach(key -> rowIndexes.putIfAbsent(key, rowIndexes.size()));
      }
    }
    keyGroups.forEach(
        (shape, group) ->
            requests.add(
                new ReadRequest(
                    shape.table(),
                    shape.keyColumns(),
                    List.copyOf(group.rowIndexes().keySet()),
                    false)));
    requests.addAll(whereIndexes.keySet());
  }

  List<ReadRequest> getRequests() {
    return requests;
  }

  /** Returns the rows of an original request among the {@code results} of {@link #getRequests}. */
  RowSet selectRows(List<RowSet> results, ReadRequest original) {
    if (original.isWhere()) {
      return results.get(keyGroups.size() + requireNonNull(whereIndexes.get(original)));
    }
    KeyGroup group = requireNonNull(keyGroups.get(QueryShape.of(original)));
    RowSet all = results.get(group.requestIndex());
    @Nullable Row[] rows = new Row[original.keys().size()];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = all.rows()[requireNonNull(group.rowIndexes().get(original.keys().get(index)))];
    }
    return new RowSet(all.schema(), all.cachePolicy(), rows, all.position());
  }
}
