package io.tidemark.client.internal.transport;

import io.netty.util.collection.IntObjectHashMap;
import io.tidemark.protocol.wire.Frames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The open exchanges of one connection. Their ids are consecutive, so that batches of reads and of
 * results can omit them. Not thread-safe.
 */
final class ExchangeTable {
  /** Spreads the map's keys, because linear probing makes removal O(n) if they are consecutive. */
  private static final int KEY_MULTIPLIER = 0x61C88647;

  /** The inverse of {@link #KEY_MULTIPLIER} modulo 2^32. */
  private static final int ID_MULTIPLIER = 0xEBB34377;

  private final IntObjectHashMap<Connection.Exchange> exchangesByKey = new IntObjectHashMap<>();
  private int lastId;

  /** Returns the id of the new exchange. */
  int addExchange(Connection.Exchange exchange) {
    // Ids wrap around within hours at full rate, while a subscription keeps its id.
    do {
      lastId = (lastId + 1) & Integer.MAX_VALUE;
    } while (lastId == Frames.CONNECTION_ID || findExchange(lastId) != null);
    exchangesByKey.put(lastId * KEY_MULTIPLIER, exchange);
    return lastId;
  }

  Connection.@Nullable Exchange findExchange(int id) {
    return exchangesByKey.get(id * KEY_MULTIPLIER);
  }

  Connection.@Nullable Exchange removeExchange(int id) {
    return exchangesByKey.remove(id * KEY_MULTIPLIER);
  }

  /** Returns a copy of the ids. */
  List<Integer> listIds() {
    return exchangesByKey.keySet().stream().map(key -> key * ID_MULTIPLIER).toList();
  }
}
