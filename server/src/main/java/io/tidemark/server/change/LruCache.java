package io.tidemark.server.change;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evicts the least recently used values beyond a total size. A frequency-based cache would keep
 * values of old positions, which are never used again, and reject new ones. Thread-safe.
 */
final class LruCache<K, V> {
  private record Entry<V>(V value, long sizeBytes) {}

  private final Map<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxBytes;
  private long sizeBytes;

  LruCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable V get(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  /** Adds {@code value}, which stays until the next call even if it exceeds the limit. */
  synchronized void put(K key, V value, long valueBytes) {
    Entry<V> replaced = entries.put(key, new Entry<>(value, valueBytes));
    sizeBytes += valueBytes - (replaced == null ? 0 : replaced.sizeBytes());
    for (var iterator = entries.values().iterator(); sizeBytes > maxBytes && entries.size() > 1; ) {
      sizeBytes -= iterator.next().sizeBytes();
      iterator.remove();
    }
  }
}
