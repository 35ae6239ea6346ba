package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          TableName.parse("shop.orders"),
          List.of(Column.of("id", ColumnType.INT), Column.of("position", ColumnType.INT)),
          List.of(0));

  private final List<Integer> keyCounts = new ArrayList<>();
  private long timeNs;
  private boolean isFailing;
  private final ReadAhead readAhead = new ReadAhead(this::readRows, () -> timeNs);
  private final List<ChangeEvent> events = new ArrayList<>();

  @BeforeEach
  void addBacklog() throws Exception {
    try (InMemoryClient client = new InMemoryClient(1, SCHEMA)) {
      assertThat(readAhead.takeRow(client.putRow(0, "shop.orders", 0, 0))).isEmpty();
      for (int index = 0; index < 1000; index++) {
        events.add(client.putRow(0, "shop.orders", index % 300, 0));
      }
    }
    readAhead.addBatch(new EventBatch(events, events.get(999).token(), null));
  }

  @Test
  void sequentialReadsShareFewRequests() throws Exception {
    assertThat(takeRows(events)).isEqualTo(999);
    assertThat(keyCounts).hasSize(10).startsWith(4, 20, 100, 128);
    assertThat(takeRows(events)).as("a repeated read").isZero();
  }

  @Test
  void readsInAnyOrderLoadEachRowOnce() throws Exception {
    Collections.shuffle(events, new Random(1));

    assertThat(takeRows(events)).isEqualTo(999);
    assertThat(keyCounts.stream().mapToInt(count -> count).sum()).isEqualTo(999);
  }

  @Test
  void expiredRowsAreNotReturned() throws Exception {
    takeRows(events.subList(0, 30));
    timeNs += ReadAhead.MAX_AGE_NS;

    assertThat(takeRows(events.subList(30, 125))).isZero();
  }

  @Test
  void failureLeavesTheBatchToSingleReads() throws Exception {
    isFailing = true;

    assertThat(takeRows(events)).isZero();
    assertThat(keyCounts).hasSize(1);
  }

  /** Returns the number of rows found, each of which must have its event's key and position. */
  private int takeRows(List<ChangeEvent> selectedEvents) throws InterruptedException {
    int rowCount = 0;
    for (ChangeEvent event : selectedEvents) {
      for (Row row : readAhead.takeRow(event)) {
        assertThat(row.getKey()).isEqualTo(event.key());
        assertThat(row.getLong("position")).isGreaterThanOrEqualTo(event.token().position());
        rowCount++;
      }
    }
    return rowCount;
  }

  private CompletableFuture<ReadResult> readRows(Token token, TableName table, List<Key> keys) {
    assertThat(table).isEqualTo(SCHEMA.getTable());
    keyCounts.add(keys.size());
    List<Row> rows =
        keys.stream().map(key -> Row.of(SCHEMA, key.getLong(0), token.position())).toList();
    return isFailing
        ? CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.UNKNOWN_TABLE, "dropped"))
        : CompletableFuture.completedFuture(new ReadResult(rows, SCHEMA, token, "node", true));
  }
}
