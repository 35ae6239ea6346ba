package io.tidemark.client.internal.transport;

import io.tidemark.protocol.wire.Frames;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The open exchanges of one connection. Their ids are consecutive, so that batches of reads and of
 * results can omit them. The low bits of an id are its slot, and an id whose slot is taken, as by a
 * subscription, is skipped. Not thread-safe.
 */
final class ExchangeTable {
  private static final int INITIAL_SLOT_COUNT = 256;

  private Connection.@Nullable Exchange[] exchanges = new Connection.Exchange[INITIAL_SLOT_COUNT];
  private int[] ids = new int[INITIAL_SLOT_COUNT];
  private int exchangeCount;
  private int lastId;

  /** Returns the id of the new exchange. */
  int addExchange(Connection.Exchange exchange) {
    if (2 * ++exchangeCount > ids.length) {
      doubleSlots();
    }
    do {
      lastId = (lastId + 1) & Integer.MAX_VALUE;
    } while (lastId == Frames.CONNECTION_ID || exchanges[getSlot(lastId)] != null);
    putExchange(lastId, exchange);
    return lastId;
  }

  int getExchangeCount() {
    return exchangeCount;
  }

  Connection.@Nullable Exchange findExchange(int id) {
    return ids[getSlot(id)] == id ? exchanges[getSlot(id)] : null;
  }

  Connection.@Nullable Exchange removeExchange(int id) {
    Connection.Exchange exchange = findExchange(id);
    if (exchange != null) {
      exchanges[getSlot(id)] = null;
      exchangeCount--;
    }
    return exchange;
  }

  /** Returns a copy of the ids. */
  List<Integer> listIds() {
    return IntStream.range(0, ids.length)
        .filter(slot -> exchanges[slot] != null)
        .mapToObj(slot -> ids[slot])
        .toList();
  }

  /** Ids with different slots also have different slots afterwards. */
  private void doubleSlots() {
    Connection.@Nullable Exchange[] oldExchanges = exchanges;
    int[] oldIds = ids;
    exchanges = new Connection.Exchange[2 * oldIds.length];
    ids = new int[exchanges.length];
    for (int slot = 0; slot < oldIds.length; slot++) {
      Connection.Exchange exchange = oldExchanges[slot];
      if (exchange != null) {
        putExchange(oldIds[slot], exchange);
      }
    }
  }

  private void putExchange(int id, Connection.Exchange exchange) {
    exchanges[getSlot(id)] = exchange;
    ids[getSlot(id)] = id;
  }

  private int getSlot(int id) {
    return id & (ids.length - 1);
  }
}
