package io.tidemark.protocol.json;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Writes events as lines of JSON with the field names of Debezium's envelope. Its constant parts
 * are encoded in advance; see journal/decisions/catch-up.md. It never flushes or closes the target
 * stream. Not thread-safe.
 */
public final class EventJsonWriter implements Closeable {
  static final byte[] BEFORE = encodeFragment(",'before':");
  static final byte[] AFTER = encodeFragment(",'after':");
  private static final byte[] TOKEN = encodeFragment("{'token':");
  private static final byte[] OPERATION = encodeFragment(",'op':");
  private static final byte[] CURSOR = encodeFragment(",'cursor':");
  private static final byte[] PROGRESS_ROW_COUNT = encodeFragment(",'progress':{'row_count':");
  private static final byte[] ESTIMATED_ROW_COUNT = encodeFragment(",'estimated_row_count':");
  private static final byte[] KEY = encodeFragment(",'key':");
  private static final byte[] DDL = encodeFragment(",'ddl':");
  private static final byte[] SOURCE_SHARD = encodeFragment(",'source':{'shard':");
  private static final byte[] DATABASE = encodeFragment(",'db':");
  private static final byte[] TABLE = encodeFragment(",'table':");
  private static final byte[] GTID = encodeFragment(",'gtid':");
  private static final byte[] COMMIT_TIME = encodeFragment(",'ts_ms':");
  private static final byte[] TRANSACTION_ID = encodeFragment("},'transaction':{'id':");
  private static final byte[] TOTAL_ORDER = encodeFragment(",'total_order':");
  private static final byte[] EVENT_COUNT = encodeFragment(",'event_count':");
  private static final byte[] END_WITHOUT_TRANSACTION = encodeFragment("},'transaction':null}\n");
  private static final byte[] END = encodeFragment("}}\n");

  private final JsonOutput output;
  private final Int64Format int64Format;

  /** Creates a writer to {@code target}. */
  public EventJsonWriter(OutputStream target, Int64Format int64Format) {
    this.output = new JsonOutput(target);
    this.int64Format = int64Format;
  }

  /**
   * Writes one event to the target.
   *
   * @param snapshot adds the fields {@code cursor} and {@code progress} unless it is null
   */
  public void writeEvent(ChangeEvent event, @Nullable SnapshotProgress snapshot)
      throws IOException {
    writeFieldsBeforeRows(event, snapshot);
    writeRow(BEFORE, event.before());
    writeRow(AFTER, event.after());
    writeFieldsAfterRows(event);
    output.drainBuffer();
  }

  /** Writes a heartbeat to the target. */
  public void writeHeartbeat(Token resumeToken, @Nullable SnapshotProgress snapshot)
      throws IOException {
    writeHeader(resumeToken, "heartbeat", snapshot);
    writeNumber(SOURCE_SHARD, resumeToken.shard());
    output.write(END);
    output.drainBuffer();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  JsonOutput getOutput() {
    return output;
  }

  void writeFieldsBeforeRows(ChangeEvent event, @Nullable SnapshotProgress snapshot)
      throws IOException {
    writeHeader(event.token(), event.operation().getJsonName(), snapshot);
    output.write(KEY);
    if (event.schema() == null || event.key() == null) {
      output.write(JsonOutput.NULL);
    } else {
      output.writeValues(
          event.schema().getPrimaryKeyColumns(),
          SchemaFragments.of(event.schema()).keyPrefixes,
          event.key(),
          int64Format);
    }
  }

  void writeFieldsAfterRows(ChangeEvent event) throws IOException {
    if (event.ddl() != null) {
      writeText(DDL, event.ddl());
    }
    writeNumber(SOURCE_SHARD, event.token().shard());
    writeText(DATABASE, event.table().database());
    writeText(TABLE, event.table().table());
    writeText(GTID, event.transaction().gtid());
    writeNumber(COMMIT_TIME, event.transaction().commitTimeMs());
    if (event.operation() == Operation.READ) {
      output.write(END_WITHOUT_TRANSACTION);
      return;
    }
    writeText(TRANSACTION_ID, event.transaction().gtid());
    writeNumber(TOTAL_ORDER, event.token().index() + 1L);
    writeNumber(EVENT_COUNT, event.transaction().eventCount());
    output.write(END);
  }

  private void writeHeader(Token token, String operation, @Nullable SnapshotProgress snapshot)
      throws IOException {
    writeText(TOKEN, (snapshot == null ? token : token.withCursor(snapshot.cursor())).toString());
    writeText(OPERATION, operation);
    if (snapshot != null) {
      writeText(CURSOR, snapshot.cursor().toString());
      writeNumber(PROGRESS_ROW_COUNT, snapshot.rowCount());
      writeNumber(ESTIMATED_ROW_COUNT, snapshot.estimatedRowCount());
      output.write('}');
    }
  }

  private void writeRow(byte[] prefix, @Nullable Row row) throws IOException {
    output.write(prefix);
    output.writeRow(row, int64Format);
  }

  private void writeNumber(byte[] prefix, long value) throws IOException {
    output.write(prefix);
    output.writeLong(value);
  }

  /** Writes an empty {@code value} as null. */
  private void writeText(byte[] prefix, String value) throws IOException {
    output.write(prefix);
    if (value.isEmpty()) {
      output.write(JsonOutput.NULL);
    } else {
      output.writeString(value);
    }
  }

  private static byte[] encodeFragment(String singleQuotedJson) {
    return singleQuotedJson.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }
}
