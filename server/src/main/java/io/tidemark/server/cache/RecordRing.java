package io.tidemark.server.cache;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Append-only memory of bounded size, which drops its oldest segment when it is full. Segments are
 * never reused, so a slice stays valid after its segment is dropped. One thread at a time may write
 * while any number read.
 */
final class RecordRing {
  /** Less than half of G1's smallest region, so that no segment is a humongous object. */
  private static final int MAX_SEGMENT_BYTES = 256 << 10;

  private static final int MIN_SEGMENT_BYTES = 64;
  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int MAX_SEGMENTS_PER_RECORD = 64;

  /** The ring holds at least this many records of the maximum size. */
  private static final int MIN_LARGE_RECORD_COUNT = 7;

  private record Segment(long number, byte[] bytes) {}

  private final int segmentBytes;
  private final int segmentShift;
  private final int maxSegmentCount;
  private final AtomicReferenceArray<@Nullable Segment> segments;
  private final long firstAddress;
  private long nextAddress;
  private long firstValidAddress;
  private volatile long sizeBytes;

  /**
   * Creates a ring whose addresses exceed {@code baseAddress}, a multiple of any segment's size.
   */
  RecordRing(long capacityBytes, long baseAddress) {
    long targetBytes = Math.min(MAX_SEGMENT_BYTES, capacityBytes / MIN_SEGMENT_COUNT);
    segmentBytes = Integer.highestOneBit((int) Math.max(MIN_SEGMENT_BYTES, targetBytes));
    segmentShift = Integer.numberOfTrailingZeros(segmentBytes);
    maxSegmentCount = Math.toIntExact(Math.max(1, capacityBytes / segmentBytes));
    segments = new AtomicReferenceArray<>(2 * Integer.highestOneBit(maxSegmentCount));
    firstAddress = baseAddress + segmentBytes;
    nextAddress = firstAddress;
  }

  int getMaxRecordBytes() {
    return segmentBytes
        * Math.max(1, Math.min(MAX_SEGMENTS_PER_RECORD, maxSegmentCount / MIN_LARGE_RECORD_COUNT));
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Reserves contiguous bytes and returns their address. Addresses are positive and increase. A
   * record larger than a segment gets its own array, which counts as several segments.
   */
  long allocateRecord(int byteCount) {
    if (getOffset(nextAddress) != 0 && getOffset(nextAddress) + byteCount > segmentBytes) {
      nextAddress += segmentBytes - getOffset(nextAddress);
    }
    long address = nextAddress;
    nextAddress += byteCount;
    if (getOffset(address) == 0) {
      long firstNumber = address >>> segmentShift;
      long lastNumber = (nextAddress - 1) >>> segmentShift;
      for (long number = firstNumber; number <= lastNumber; number++) {
        segments.set(getSlot(number - maxSegmentCount), null);
      }
      segments.set(
          getSlot(firstNumber),
          new Segment(firstNumber, new byte[Math.max(segmentBytes, byteCount)]));
      sizeBytes =
          Math.min(lastNumber - (firstAddress >>> segmentShift) + 1, maxSegmentCount)
              * segmentBytes;
      if (byteCount > segmentBytes) {
        nextAddress = (lastNumber + 1) << segmentShift;
      }
    }
    return address;
  }

  /** Returns an address above those of all records so far, and at most that of the next one. */
  long getEndAddress() {
    return nextAddress;
  }

  /** Drops the records before {@code address}. Call it under the cache's write lock. */
  void dropRecords(long address) {
    firstValidAddress = address;
  }

  /** Returns the array that holds {@code address}, or null if it has been dropped. */
  byte @Nullable [] findSegment(long address) {
    long number = address >>> segmentShift;
    Segment segment = segments.get(getSlot(number));
    return segment != null && segment.number() == number && address >= firstValidAddress
        ? segment.bytes()
        : null;
  }

  /** Returns the offset of {@code address} in its segment. */
  int getOffset(long address) {
    return (int) address & (segmentBytes - 1);
  }

  private int getSlot(long segmentNumber) {
    return (int) segmentNumber & (segments.length() - 1);
  }
}
