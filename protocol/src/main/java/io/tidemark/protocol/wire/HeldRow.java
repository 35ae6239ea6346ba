package io.tidemark.protocol.wire;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The new row of a received event, which a client keeps while it reads the event's key. If that
 * event wrote the server's current row, the server answers "unchanged" instead of sending the row.
 * Immutable and thread-safe.
 */
public record HeldRow(Row row, Version version) {
  /**
   * What a request tells the server about a held row. Its history and shard are the request's.
   *
   * @param schemaFingerprint identifies the row's table and columns
   */
  public record Version(long schemaFingerprint, long position, int eventIndex) {}

  /**
   * Returns the held row, or null, for each key of {@code requests} in order. The list is empty if
   * no row is held.
   */
  public static List<@Nullable HeldRow> findHeldRows(Token token, List<ReadRequest> requests) {
    @Nullable HeldRow[] heldRows = null;
    int keyIndex = 0;
    for (ReadRequest request : requests) {
      for (Key key : request.keys()) {
        RowOrigin origin = RowOrigin.findOrigin(key, token.historyId(), token.shard());
        Row row = origin == null || request.isWhere() ? null : origin.get();
        if (origin != null && row != null && row.getSchema().getTable().equals(request.table())) {
          heldRows = heldRows != null ? heldRows : new HeldRow[ReadRequest.countKeys(requests)];
          long fingerprint = row.getSchema().getFingerprint();
          heldRows[keyIndex] =
              new HeldRow(
                  row, new Version(fingerprint, origin.getPosition(), origin.getEventIndex()));
        }
        keyIndex++;
      }
    }
    return heldRows == null ? List.of() : Arrays.asList(heldRows);
  }

  /** Returns the version, or null, of each element of {@code heldRows} up to the last row. */
  public static List<@Nullable Version> listVersions(List<@Nullable HeldRow> heldRows) {
    List<@Nullable Version> versions = new ArrayList<>(heldRows.size());
    int heldCount = 0;
    for (HeldRow held : heldRows) {
      versions.add(held == null ? null : held.version);
      heldCount = held == null ? heldCount : versions.size();
    }
    return versions.subList(0, heldCount);
  }

  /** Returns element {@code keyIndex} of a result of {@link #findHeldRows}. */
  static @Nullable HeldRow findHeldRow(List<@Nullable HeldRow> heldRows, int keyIndex) {
    return keyIndex < heldRows.size() ? heldRows.get(keyIndex) : null;
  }

  /**
   * Returns the row that an "unchanged" result stands for. It is a copy, so that an application
   * that keeps it does not retain the frame of the event.
   *
   * @param schema the result's, or null if it has none
   */
  static Row copyUnchangedRow(
      List<@Nullable HeldRow> heldRows, int keyIndex, @Nullable TableSchema schema) {
    HeldRow held = findHeldRow(heldRows, keyIndex);
    if (held == null || (schema != null && !schema.equals(held.row.getSchema()))) {
      throw Fields.createMalformedError("row " + keyIndex + " is unchanged, but is not held");
    }
    return held.row.detach();
  }
}
