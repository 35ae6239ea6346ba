package io.tidemark.kafka;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * The offsets of one shard in Connect's storage. Beside the position, an offset records the tables
 * that it is for, and how many shards the connector first had. Inside a snapshot for added tables,
 * it also records the tables from before that snapshot. Not thread-safe.
 */
final class ShardOffsets {
  private static final String POSITION_FIELD = "position";
  private static final String TABLES_FIELD = "tables";
  private static final String STREAMED_TABLES_FIELD = "streamed_tables";
  private static final String SELECTION_FIELD = "select_hash";
  private static final String SHARD_COUNT_FIELD = "initial_shard_count";

  private static final List<String> FIELDS =
      List.of(
          POSITION_FIELD, TABLES_FIELD, STREAMED_TABLES_FIELD, SELECTION_FIELD, SHARD_COUNT_FIELD);

  private final int shard;
  private final int shardCount;
  private final TidemarkSourceConfig config;
  private final List<String> tables;
  private final String tablesText;

  /** Empty if whole tables are streamed. */
  private final String selectionHash;

  private int initialShardCount;
  private boolean requiresWholeLog;
  private List<String> streamedTables = List.of();

  ShardOffsets(int shard, int shardCount, TidemarkSourceConfig config) {
    this(shard, shardCount, config, config.getTables());
  }

  /** Creates offsets for {@code deliveredTables}: those of the setting, or else of the API key. */
  ShardOffsets(
      int shard, int shardCount, TidemarkSourceConfig config, List<TableName> deliveredTables) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.config = config;
    tables = TableSets.normalize(deliveredTables);
    tablesText = String.join(",", tables);
    Selection selection = config.createRequest().build().getSelection();
    selectionHash =
        selection == null ? "" : Long.toHexString(ScanState.hashSelection(selection.toString()));
    initialShardCount = shardCount;
  }

  int getShard() {
    return shard;
  }

  Map<String, String> getPartition() {
    return createPartition(shard);
  }

  /** Returns the tables that were streamed before the restored snapshot; empty means none. */
  List<String> getStreamedTables() {
    return streamedTables;
  }

  Map<String, String> createOffset(StartPosition position) {
    Map<String, String> offset =
        new TreeMap<>(
            Map.of(
                POSITION_FIELD,
                position.toString(),
                TABLES_FIELD,
                tablesText,
                SHARD_COUNT_FIELD,
                Integer.toString(initialShardCount)));
    if (!selectionHash.isEmpty()) {
      offset.put(SELECTION_FIELD, selectionHash);
    }
    if (position instanceof StartPosition.AfterCursor && !streamedTables.isEmpty()) {
      offset.put(STREAMED_TABLES_FIELD, String.join(",", streamedTables));
    }
    return offset;
  }

  /** Returns where the shard's subscription starts. */
  StartPosition restoreStart(OffsetStorageReader storage) {
    var offsets = readOffsets(storage);
    List<Map<String, Object>> existing =
        offsets.values().stream().filter(Objects::nonNull).toList();
    for (Map<String, Object> offset : existing) {
      String count = offset.getOrDefault(SHARD_COUNT_FIELD, existing.size()).toString();
      initialShardCount = Math.min(initialShardCount, Integer.parseInt(count));
    }
    Map<String, Object> stored = offsets.get(getPartition());
    if (stored != null) {
      StartPosition position = parsePosition(stored);
      Token token = position.getLogToken();
      if (token != null && needsSnapshot(stored)) {
        streamedTables = parseTables(stored.getOrDefault(TABLES_FIELD, ""));
        return StartPosition.snapshotAfter(token);
      }
      streamedTables = parseTables(stored.getOrDefault(STREAMED_TABLES_FIELD, ""));
      return position;
    }
    StartPosition initial = config.getInitialPosition();
    requiresWholeLog = shard >= initialShardCount && !initial.equals(StartPosition.snapshot());
    return requiresWholeLog ? StartPosition.earliest() : initial;
  }

  /** Returns the tables that no shard's offset covers. One that an offset covers may be dropped. */
  List<String> findNewTables(OffsetStorageReader storage) {
    List<String> newTables = tables;
    for (Map<String, Object> offset : readOffsets(storage).values()) {
      if (offset != null && !newTables.isEmpty()) {
        newTables =
            TableSets.subtract(
                newTables, parseTables(offset.getOrDefault(TABLES_FIELD, tablesText)));
      }
    }
    return newTables;
  }

  /** Returns whether a restarted task would continue from a fixed position. */
  boolean isStartStored(OffsetStorageReader storage) {
    Map<String, Object> stored = storage.offset(getPartition());
    return stored != null && parsePosition(stored).getLogToken() != null;
  }

  /** Throws if {@code batch} is the first of an added shard whose first events have expired. */
  void checkStart(EventBatch batch) {
    if (requiresWholeLog && batch.resumeToken().position() > 0) {
      throw new ConnectException(
          "shard %d was added, and no longer retains its first %d transactions; set %s=initial"
              .formatted(
                  shard, batch.resumeToken().position(), TidemarkSourceConfig.SNAPSHOT_MODE));
    }
    requiresWholeLog = false;
  }

  /** Throws unless a task would continue from {@code offset}, which an operator has written. */
  static void checkEditedOffset(
      Map<String, ?> partition,
      Map<String, ?> offset,
      int shardCount,
      TidemarkSourceConfig config) {
    int shard =
        IntStream.range(0, shardCount)
            .filter(
                each -> new ShardOffsets(each, shardCount, config).getPartition().equals(partition))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConnectException(
                        "the partition %s is not {\"server\": \"%s\", \"shard\": \"N\"} with N from 0 to %d"
                            .formatted(
                                partition,
                                config.getString(TidemarkSourceConfig.TOPIC_PREFIX),
                                shardCount - 1)));
    try {
      if (!FIELDS.containsAll(offset.keySet())
          || offset.values().stream().anyMatch(Objects::isNull)) {
        throw new IllegalArgumentException(
            "expected only the fields " + FIELDS + ", none of them null");
      }
      Token token = parsePosition(offset).getLogToken();
      if (token != null && token.shard() != shard) {
        throw new IllegalArgumentException("the position belongs to shard " + token.shard());
      }
      Map<String, Object> fields = Map.copyOf(offset);
      for (String field : List.of(TABLES_FIELD, STREAMED_TABLES_FIELD)) {
        parseTables(fields.getOrDefault(field, "")).forEach(TableName::parse);
      }
      if (!fields.getOrDefault(SHARD_COUNT_FIELD, 1).toString().matches("\\d{1,9}")) {
        throw new IllegalArgumentException(SHARD_COUNT_FIELD + " is not a number");
      }
    } catch (IllegalArgumentException | TidemarkException e) {
      throw new ConnectException(
          "the offset %s of shard %d is invalid: %s".formatted(offset, shard, e.getMessage()), e);
    }
  }

  private Map<Map<String, String>, Map<String, Object>> readOffsets(OffsetStorageReader storage) {
    return storage.offsets(IntStream.range(0, shardCount).mapToObj(this::createPartition).toList());
  }

  private static StartPosition parsePosition(Map<String, ?> stored) {
    return StartPosition.parse(String.valueOf(stored.get(POSITION_FIELD)));
  }

  private static List<String> parseTables(Object value) {
    String text = value.toString();
    return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
  }

  private boolean needsSnapshot(Map<String, Object> stored) {
    Object storedTables = stored.getOrDefault(TABLES_FIELD, tablesText);
    // An offset that an operator has written with only a position is for the current settings.
    boolean hasOtherSelection =
        stored.containsKey(TABLES_FIELD)
            && !selectionHash.equals(stored.getOrDefault(SELECTION_FIELD, ""));
    if (storedTables.equals(tablesText) && !hasOtherSelection) {
      return false; // Also if an API key's table has a comma, at which the text is split.
    }
    List<String> added =
        hasOtherSelection
            ? List.of("another 'select'")
            : TableSets.subtract(tables, parseTables(storedTables));
    String mode = config.getString(TidemarkSourceConfig.ADDED_TABLES_MODE);
    if (!added.isEmpty() && mode.equals("fail")) {
      throw new ConnectException(
          "the offset of shard %d has passed the events of %s; set %s to snapshot, or to no_data for only their later changes"
              .formatted(shard, added, TidemarkSourceConfig.ADDED_TABLES_MODE));
    }
    return !added.isEmpty() && mode.equals("snapshot");
  }

  private Map<String, String> createPartition(int partitionShard) {
    // Connect compares partitions by their serialized form, and Map.of has no stable order.
    return new TreeMap<>(
        Map.of(
            "server",
            config.getString(TidemarkSourceConfig.TOPIC_PREFIX),
            "shard",
            Integer.toString(partitionShard)));
  }
}
