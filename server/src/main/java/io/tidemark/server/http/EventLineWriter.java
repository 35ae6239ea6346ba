package io.tidemark.server.http;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.EventJsonChunks;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.server.stream.BatchEncoder;
import io.tidemark.server.stream.Delivery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Frames events as newline-delimited JSON or as server-sent events. Not thread-safe. */
final class EventLineWriter {
  private interface Line {
    void writeTo(EventJsonWriter writer) throws IOException;
  }

  private final boolean isServerSent;
  private final boolean isSingleShard;
  private final Int64Format int64Format;
  private @Nullable String nextEventId;

  EventLineWriter(EventsQuery query) {
    this.isServerSent = query.isServerSent();
    this.isSingleShard = query.starts().size() == 1;
    this.int64Format = query.int64Format();
  }

  /** Sets the id of the next server-sent event of a stream of several shards. */
  void setNextEventId(String eventId) {
    nextEventId = eventId;
  }

  /** Writes events that are already encoded as JSON lines. */
  void writeEncoded(StreamOutput output, Delivery delivery) {
    if (delivery.getEventCount() == 0) {
      writeHeartbeat(output, delivery.getResumeToken(), null);
    } else if (isServerSent) {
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
    Object eventId = isSingleShard ? resumePosition : nextEventId;
    nextEventId = null;
    writeText(output, eventId == null ? "data: " : "id: " + eventId + "\ndata: ");
  }

  private static void writeText(StreamOutput output, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.write(bytes, 0, bytes.length);
  }
}
