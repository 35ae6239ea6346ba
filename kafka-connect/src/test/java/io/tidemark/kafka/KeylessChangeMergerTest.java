package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class KeylessChangeMergerTest {
  private final Queue<EventBatch> snapshotBatches = new ArrayDeque<>();
  private final Queue<EventBatch> logBatches = new ArrayDeque<>();
  private final KeylessChangeMerger merger =
      new KeylessChangeMerger(
          createCursor(0), List.of("shop.*"), snapshotBatches::poll, logBatches::poll);

  @Test
  void advancesThePositionOnlyAfterBothSourcesHavePassedIt() {
    ChangeEvent omitted = createEvent("shop.outbox", 1);
    ChangeEvent shared = createEvent("shop.audit", 3);
    ChangeEvent later = createEvent("shop.outbox", 5);
    snapshotBatches.add(createBatch(4, shared));
    assertThat(merger.pollBatch()).isNull();

    logBatches.add(createBatch(2, omitted, createEvent("crm.added", 2)));
    assertThat(merger.pollBatch()).isEqualTo(createBatch(0, omitted));

    logBatches.add(createBatch(6, shared, later));
    assertThat(merger.pollBatch()).isEqualTo(createBatch(4, shared));
    assertThat(merger.pollBatch()).isNull();

    snapshotBatches.add(createBatch(6));
    assertThat(merger.pollBatch()).isEqualTo(createBatch(6, later));
  }

  private static SnapshotCursor createCursor(long position) {
    return new SnapshotCursor(Token.endOf(1, 0, position), new byte[0]);
  }

  private static EventBatch createBatch(long position, ChangeEvent... events) {
    SnapshotCursor cursor = createCursor(position);
    return new EventBatch(
        List.of(events), cursor.getLogToken(), new SnapshotProgress(cursor, 0, 0));
  }

  private static ChangeEvent createEvent(String table, long position) {
    var schema =
        new TableSchema(
            TableName.parse(table), List.of(Column.of("id", ColumnType.INT)), List.of());
    return ChangeEvent.forSnapshot(
        new Token(1, 0, position, 0), Row.of(schema, 1), TransactionInfo.forSnapshot(0));
  }
}
