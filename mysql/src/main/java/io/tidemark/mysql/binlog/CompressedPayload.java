package io.tidemark.mysql.binlog;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Opens the event that {@code binlog_transaction_compression} writes. Stateless. */
final class CompressedPayload {
  private static final long END_OF_HEADER_FIELD = 0;
  private static final long COMPRESSION_TYPE_FIELD = 2;
  private static final long ZSTD = 0;
  private static final long UNCOMPRESSED = 255;

  private CompressedPayload() {}

  /** Returns the events inside the payload event's {@code body}. The caller closes the result. */
  static EventStream open(InputStream body) throws IOException {
    long compressionType = UNCOMPRESSED;
    for (long field = PackedInteger.read(body);
        field != END_OF_HEADER_FIELD;
        field = PackedInteger.read(body)) {
      long valueLength = PackedInteger.read(body);
      if (field == COMPRESSION_TYPE_FIELD) {
        compressionType = PackedInteger.read(body);
      } else {
        body.skipNBytes(valueLength);
      }
    }
    if (compressionType == ZSTD) {
      return new EventStream(new ZstdInputStream(body, RecyclingBufferPool.INSTANCE), 0);
    }
    if (compressionType == UNCOMPRESSED) {
      return new EventStream(body, 0);
    }
    throw new BinlogFormatException("Unknown payload compression type " + compressionType);
  }
}
