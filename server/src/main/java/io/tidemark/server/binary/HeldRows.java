package io.tidemark.server.binary;

import io.tidemark.protocol.wire.HeldRow;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheLookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which rows of one read's result the client already has. A held version is a position of
 * the request's history, so it counts only if that history is the current one.
 */
@FunctionalInterface
interface HeldRows extends CacheLookup.HeldRowCheck {
  HeldRows NONE = (rows, rowIndex) -> false;

  /** Returns one instance for each request of {@code read}. */
  static List<HeldRows> listByRequest(MultiReadCodec.MultiRead read, long currentHistoryId) {
    List<HeldRow.@Nullable Version> versions = read.heldVersions();
    if (versions.isEmpty() || read.token().historyId() != currentHistoryId) {
      return Collections.nCopies(read.requests().size(), NONE);
    }
    List<HeldRows> heldRows = new ArrayList<>(read.requests().size());
    int keyCount = 0;
    for (ReadRequest request : read.requests()) {
      int firstKeyIndex = keyCount;
      heldRows.add(
          request.isWhere()
              ? NONE
              : (rows, rowIndex) -> {
                int keyIndex = firstKeyIndex + rowIndex;
                HeldRow.Version held = keyIndex < versions.size() ? versions.get(keyIndex) : null;
                return held != null
                    && rows.isWrittenBy(
                        rowIndex, held.schemaFingerprint(), held.position(), held.eventIndex());
              });
      keyCount += request.keys().size();
    }
    return heldRows;
  }
}
