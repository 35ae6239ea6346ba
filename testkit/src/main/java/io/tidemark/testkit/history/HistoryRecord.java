package io.tidemark.testkit.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.protocol.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: something that a client sent or received. Times are Unix microseconds on
 * one clock. All implementations are immutable.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryRecord.Header.class, name = "header"),
  @JsonSubTypes.Type(value = HistoryRecord.Write.class, name = "write"),
  @JsonSubTypes.Type(value = HistoryRecord.Event.class, name = "event"),
  @JsonSubTypes.Type(value = HistoryRecord.KeyEvent.class, name = "key_event"),
  @JsonSubTypes.Type(value = HistoryRecord.Subscribe.class, name = "subscribe"),
  @JsonSubTypes.Type(value = HistoryRecord.StreamEnd.class, name = "stream_end"),
  @JsonSubTypes.Type(value = HistoryRecord.Read.class, name = "read"),
  @JsonSubTypes.Type(value = HistoryRecord.Refusal.class, name = "refusal"),
  @JsonSubTypes.Type(value = HistoryRecord.GroupEvent.class, name = "group_event"),
  @JsonSubTypes.Type(value = HistoryRecord.Snapshot.class, name = "snapshot"),
  @JsonSubTypes.Type(value = HistoryRecord.Fault.class, name = "fault"),
  @JsonSubTypes.Type(value = HistoryRecord.Copy.class, name = "copy")
})
public sealed interface HistoryRecord {
  /** Starts the name of a consumer that uses the Java client, and so moves between nodes. */
  String JAVA_CONSUMER_PREFIX = "consumer-";

  /**
   * The first record.
   *
   * @param initialRowCounts per table, the n for which ids 1 to n existed before the run
   */
  record Header(int version, Map<String, Integer> initialRowCounts) implements HistoryRecord {
    /** The format version that this build writes and reads. */
    public static final int VERSION = 1;

    /** Rejects another format version. */
    public Header {
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "history version is " + version + "; expected " + VERSION);
      }
      initialRowCounts = Map.copyOf(initialRowCounts);
    }
  }

  /** A transaction and its outcome. {@code writeId} counts from 1 within the shard. */
  record Write(
      int shard, int writeId, WriteSet rows, WriteOutcome outcome, long startUs, long endUs)
      implements HistoryRecord {
    /** Rejects missing fields. */
    public Write {
      Objects.requireNonNull(rows, "rows is missing");
      Objects.requireNonNull(outcome, "outcome is missing");
      if (writeId < 1) {
        throw new IllegalArgumentException("write_id=" + writeId + " must be positive");
      }
    }
  }

  /** A delivered row change: event {@code index} of {@code eventCount} at {@code position}. */
  record Event(
      String consumer,
      int shard,
      long position,
      int index,
      int eventCount,
      RowId row,
      @Nullable RecordedRow before,
      @Nullable RecordedRow after,
      long timeUs)
      implements HistoryRecord {
    /** Commit order within a shard. */
    public static final Comparator<Event> LOG_ORDER =
        Comparator.comparingLong(Event::position).thenComparingInt(Event::index);

    /** Rejects missing fields. */
    public Event {
      Objects.requireNonNull(consumer, "consumer is missing");
      Objects.requireNonNull(row, "row is missing");
    }

    /** Returns the operation that the presence of the two rows implies. */
    public Operation inferOperation() {
      if (before == null) {
        return Operation.CREATE;
      }
      return after == null ? Operation.DELETE : Operation.UPDATE;
    }

    /** Returns whether {@code other} describes the same change, whoever received it. */
    public boolean hasSameChange(Event other) {
      return eventCount == other.eventCount
          && row.equals(other.row)
          && Objects.equals(before, other.before)
          && Objects.equals(after, other.after);
    }
  }

  /** An event of a keys-only subscription. */
  record KeyEvent(
      String consumer,
      int shard,
      long position,
      int index,
      RowId row,
      Operation operation,
      long timeUs)
      implements HistoryRecord {
    /** Rejects missing fields. */
    public KeyEvent {
      Objects.requireNonNull(consumer, "consumer is missing");
      Objects.requireNonNull(row, "row is missing");
    }
  }

  /** A consumer opened or reopened its stream, which may then repeat earlier events. */
  record Subscribe(String consumer, int shard) implements HistoryRecord {}

  /** A consumer received the marker that follows the run's last write. */
  record StreamEnd(String consumer, int shard) implements HistoryRecord {}

  /**
   * An answered token read.
   *
   * @param position the position of the request's token
   * @param images one element per element of {@code rows}; null for an absent row
   * @param resultPosition the position of the response's token
   */
  record Read(
      String consumer,
      int shard,
      long position,
      List<RowId> rows,
      List<@Nullable RecordedRow> images,
      long resultPosition,
      String node,
      long startUs,
      long endUs)
      implements HistoryRecord {
    /** Rejects missing fields. */
    public Read {
      Objects.requireNonNull(consumer, "consumer is missing");
      Objects.requireNonNull(images, "images is missing");
      Objects.requireNonNull(node, "node is missing");
      rows = List.copyOf(rows);
    }
  }

  /** A valid read or subscription that ended with an error. */
  record Refusal(String consumer, int shard, String error, boolean retryable, long timeUs)
      implements HistoryRecord {}

  /** A handler of the run's consumer group processed the change of {@code row} at a position. */
  record GroupEvent(int shard, long position, RowId row) implements HistoryRecord {}

  /**
   * A consumer applied a snapshot and the stream up to {@code position}.
   *
   * @param regressionCount how often a row arrived that was older than an earlier one of its key
   */
  record Snapshot(int shard, long position, RowDigest allRows, long regressionCount)
      implements HistoryRecord {}

  /** An injected fault, from its start until every copy of the shard served again. */
  record Fault(int shard, String name, long startUs, long endUs) implements HistoryRecord {
    /** Returns whether this fault was active between {@code fromUs} and {@code toUs}. */
    public boolean overlaps(long fromUs, long toUs) {
      return startUs <= toUs && fromUs <= endUs;
    }
  }

  /**
   * What SQL returned on one copy after the run.
   *
   * @param writtenRows the rows that the run wrote
   * @param allRows those and the unchanged initial rows
   */
  record Copy(int shard, String node, RowDigest writtenRows, RowDigest allRows)
      implements HistoryRecord {
    /** Rejects missing fields. */
    public Copy {
      Objects.requireNonNull(writtenRows, "written_rows is missing");
      Objects.requireNonNull(allRows, "all_rows is missing");
    }
  }
}
