package io.tidemark.server.http;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.EventJsonChunks;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.Delivery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Frames events as newline-delimited JSON or as server-sent events. Not thread-safe. */
final class EventLineWriter {
  private interface Line {
    void writeTo(EventJsonWriter writer) throws IOException;
  }

  private final boolean isServerSent;
  private boolean isSingleShard;
  private final Int64Format int64Format;
  private final Supplier<String> eventIdSupplier;
  private final Map<Integer, SnapshotCursor> keylessCursorsByShard = new HashMap<>();
  private boolean isEventIdDue;

  /** Creates a writer; {@code eventIdSupplier} lists the positions of several shards. */
  EventLineWriter(EventsQuery query, Supplier<String> eventIdSupplier) {
    this.eventIdSupplier = eventIdSupplier;
    this.isServerSent = query.isServerSent();
    this.isSingleShard = query.starts().size() == 1;
    this.int64Format = query.int64Format();
  }

  /** Makes each later id list the positions of all shards. */
  void addShard() {
    isSingleShard = false;
  }

  /** Gives an id to the next server-sent event of a stream of several shards. */
  void requestEventId() {
    isEventIdDue = true;
  }

  /** Returns the cursor after the last line of {@code shard}, if that is a keyless table's row. */
  @Nullable SnapshotCursor findKeylessCursor(int shard) {
    return keylessCursorsByShard.get(shard);
  }

  /** Writes events that are already encoded as JSON lines. */
  void writeEncoded(StreamOutput output, Delivery delivery) {
    if (delivery.getEventCount() == 0) {
      writeHeartbeat(output, delivery.getResumeToken(), null);
    } else if (isServerSent) {
      keylessCursorsByShard.remove(delivery.getResumeToken().shard());
      delivery.forEachEvent(
          (token, data, offset, length) -> {
            writePrefix(output, token);
            output.writeShared(data, offset, length);
            output.write('\n');
          },
          event -> writeEvent(output, event, null));
    } else {
      delivery.forEachRange(output::writeShared, event -> writeEvent(output, event, null));
    }
  }

  void writeEvent(StreamOutput output, ChangeEvent event, @Nullable SnapshotProgress snapshot) {
    Object resumePosition = snapshot == null ? event.token() : snapshot.cursor();
    if (snapshot != null && event.operation() == Operation.READ && event.key() == null) {
      // A consumer cannot detect that such a row is repeated, so its id must cover it.
      keylessCursorsByShard.put(event.token().shard(), snapshot.cursor());
      requestEventId();
    } else {
      keylessCursorsByShard.remove(event.token().shard());
    }
    if (!BatchEncoder.hasLargeRows(event)) {
      writeLine(output, resumePosition, writer -> writer.writeEvent(event, snapshot));
      return;
    }
    if (isServerSent) {
      writePrefix(output, resumePosition);
    }
    output.writeChunks(
        new EventJsonChunks(event, snapshot, int64Format), BatchEncoder.getRowArrays(event));
    writeSuffix(output);
  }

  void writeHeartbeat(StreamOutput output, Token token, @Nullable SnapshotProgress snapshot) {
    keylessCursorsByShard.remove(token.shard());
    writeLine(
        output,
        snapshot == null ? token : snapshot.cursor(),
        writer -> writer.writeHeartbeat(token, snapshot));
  }

  void writeError(StreamOutput output, TidemarkException error) {
    String line = new String(ApiResponse.ofError(error).body(), StandardCharsets.UTF_8);
    writeText(output, isServerSent ? "data: " + line + "\n" : line);
  }

  private void writeLine(StreamOutput output, Object resumePosition, Line line) {
    if (isServerSent) {
      writePrefix(output, resumePosition);
    }
    try (var writer = new EventJsonWriter(output, int64Format)) {
      line.writeTo(writer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writeSuffix(output);
  }

  private void writeSuffix(StreamOutput output) {
    if (isServerSent) {
      output.write('\n');
    }
  }

  private void writePrefix(StreamOutput output, Object resumePosition) {
    if (isSingleShard || isEventIdDue) {
      writeText(output, "id: " + (isSingleShard ? resumePosition : eventIdSupplier.get()) + "\n");
    }
    isEventIdDue = false;
    writeText(output, "data: ");
  }

  private static void writeText(StreamOutput output, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.write(bytes, 0, bytes.length);
  }
}
