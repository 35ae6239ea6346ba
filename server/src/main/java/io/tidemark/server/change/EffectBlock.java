package io.tidemark.server.change;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The address of consecutive effects on one table. It compares by identity. Immutable and
 * thread-safe.
 */
final class EffectBlock {
  /**
   * A part of a large transaction.
   *
   * @param offset the byte offset of its first event in {@code source}
   * @param tableMaps the table map events that precede it
   * @param checksum the hash of its effects, which a later decoding must reproduce
   */
  record EventRange(
      LoggedTransaction source,
      long offset,
      int eventCount,
      List<BinlogEvent> tableMaps,
      int checksum) {}

  final TableName table;
  final long position;
  final int effectCount;

  /** Null if the block is a whole transaction. */
  final @Nullable EventRange range;

  EffectBlock(TableName table, long position, int effectCount, @Nullable EventRange range) {
    this.table = table;
    this.position = position;
    this.effectCount = effectCount;
    this.range = range;
  }
}
