package io.tidemark.server.log;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose events are in a shared entry payload, or are loaded on demand. Thread-safe.
 */
final class StoredTransaction implements LoggedTransaction {
  private final TransactionLocation location;
  private final byte @Nullable [] payload;
  private final @Nullable TransactionLocation preparedLocation;
  private final long lastIndex;
  private final EntryReader entryReader;

  /**
   * The entry index of each chunk that a stream has reached, by its offset; null with a payload.
   */
  private final @Nullable NavigableMap<Long, Long> chunkIndexes;

  StoredTransaction(
      TransactionLocation location,
      byte @Nullable [] payload,
      @Nullable TransactionLocation preparedLocation,
      EntryReader entryReader) {
    this(location, payload, preparedLocation, location.firstIndex(), entryReader);
  }

  /** Creates a transaction whose correction, if any, follows the entry {@code lastIndex}. */
  StoredTransaction(
      TransactionLocation location,
      byte @Nullable [] payload,
      @Nullable TransactionLocation preparedLocation,
      long lastIndex,
      EntryReader entryReader) {
    this.lastIndex = lastIndex;
    this.location = location;
    this.payload = payload;
    this.preparedLocation = preparedLocation;
    this.entryReader = entryReader;
    chunkIndexes = payload == null ? new ConcurrentSkipListMap<>() : null;
  }

  TransactionLocation getLocation() {
    return location;
  }

  @Override
  public long getPosition() {
    return location.position();
  }

  @Override
  public TransactionMetadata getInfo() {
    return location.info();
  }

  @Override
  public long getSizeBytes() {
    return location.info().sizeBytes();
  }

  @Override
  public Catalog getCatalog() {
    return location.catalog();
  }

  @Override
  public BinlogEventReader openEvents() {
    return payload == null
        ? BinlogEventReader.of(openStream())
        : BinlogEventReader.of(payload, location.payloadOffset(), (int) getSizeBytes());
  }

  @Override
  public InputStream openStream() {
    return payload == null
        ? new TransactionInputStream(location, entryReader, requireNonNull(chunkIndexes))
        : new ByteArrayInputStream(payload, location.payloadOffset(), (int) getSizeBytes());
  }

  @Override
  public @Nullable LoggedTransaction getPreparedTransaction() {
    return preparedLocation == null
        ? null
        : new StoredTransaction(preparedLocation, null, null, entryReader);
  }

  @Override
  public byte @Nullable [] pollCorrection() throws IOException {
    return getInfo().attributes().awaitsCorrection()
        ? entryReader.findCorrection(lastIndex, location)
        : new byte[0];
  }

  @Override
  public String toString() {
    return "transaction " + getGtid() + " at position " + getPosition();
  }
}
