package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Token;
import io.tidemark.server.stream.BatchEncoder;
import io.tidemark.server.stream.EncodedBatch;
import io.tidemark.server.stream.EventFormat;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest batches of one shard's upstream subscription, in bounded memory. Thread-safe. */
final class RecentEvents {
  /** The events after {@code startToken}, in each format that a subscriber has requested. */
  private record Entry(Token startToken, Map<EventFormat, EncodedBatch> batches) {}

  private final long maxBytes;
  private final NavigableMap<Token, Entry> entriesByEndToken = new TreeMap<>();
  private long retainedBytes;

  RecentEvents(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Appends the upstream's next batch. The first one after {@link #clear} must be a heartbeat. */
  void appendBatch(EventBatch batch) {
    if (!batch.resumeToken().equals(getEndToken())) {
      appendEncoded(BatchEncoder.encode(batch.events(), batch.resumeToken(), EventFormat.BINARY));
    }
  }

  /** Atomically discards all batches and continues after {@code heartbeat}. */
  synchronized void restartAt(EventBatch heartbeat) {
    clear();
    appendBatch(heartbeat);
  }

  synchronized void clear() {
    entriesByEndToken.clear();
    retainedBytes = 0;
  }

  /** Returns the token up to which the upstream has delivered, or null before its first batch. */
  synchronized @Nullable Token getEndToken() {
    return entriesByEndToken.isEmpty() ? null : entriesByEndToken.lastKey();
  }

  /** Returns whether every event after {@code token} is in memory or has yet to arrive. */
  synchronized boolean coversToken(Token token) {
    if (entriesByEndToken.isEmpty()) {
      return false;
    }
    Token startToken = entriesByEndToken.firstEntry().getValue().startToken();
    return token.shard() == startToken.shard()
        && token.historyId() == startToken.historyId()
        && !startToken.isAfter(token);
  }

  /** Returns the batch that continues after {@code token}, or null if there is none in memory. */
  synchronized @Nullable EncodedBatch findBatchAfter(Token token, EventFormat format) {
    Map.Entry<Token, Entry> next = entriesByEndToken.higherEntry(token);
    if (next == null || !coversToken(token)) {
      return null;
    }
    Map<EventFormat, EncodedBatch> batches = next.getValue().batches();
    EncodedBatch batch = batches.get(format);
    if (batch == null) {
      batch = requireNonNull(batches.get(EventFormat.BINARY)).transcode(format);
      batches.put(format, batch);
      retainedBytes += batch.getRetainedBytes();
    }
    return batch;
  }

  private synchronized void appendEncoded(EncodedBatch batch) {
    Token startToken = Objects.requireNonNullElse(getEndToken(), batch.getEndToken());
    Entry entry = new Entry(startToken, new EnumMap<>(Map.of(EventFormat.BINARY, batch)));
    entriesByEndToken.put(batch.getEndToken(), entry);
    retainedBytes += batch.getRetainedBytes();
    while (retainedBytes > maxBytes && entriesByEndToken.size() > 1) {
      for (EncodedBatch evicted :
          entriesByEndToken.pollFirstEntry().getValue().batches().values()) {
        retainedBytes -= evicted.getRetainedBytes();
      }
    }
  }
}
