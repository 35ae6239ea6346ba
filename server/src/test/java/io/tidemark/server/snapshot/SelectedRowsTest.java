package io.tidemark.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.snapshot.EventCursors;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectedRowsTest {
  private static final TableName TABLE = new TableName("shop", "t");
  private static final Token TOKEN = Token.endOf(1, 0, 1);

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 1", "true, 7"})
  void everyDerivedCursorResumesAfterItsRow(boolean hasKey, int movedRowCount) {
    var schema =
        new TableSchema(
            TABLE,
            List.of(Column.of("id", ColumnType.INT), Column.of("tenant", ColumnType.INT)),
            hasKey ? List.of(0) : List.of());
    ScanState start =
        ScanState.createInitial(1)
            .withCurrent(
                TableCursor.createAtStart(TABLE, hasKey ? 5 : 0).moveByRows(-movedRowCount, null));
    Selection selection = Selection.of(TableSelection.of(TABLE).where("tenant", 1));
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<Row> rows =
          IntStream.range(0, 16).mapToObj(id -> Row.of(schema, id, random.nextInt(2))).toList();
      var chunk = new RowChunk(1, rows, start, start);

      SelectedRows selected = SelectedRows.of(chunk, selection, /* guard= */ null, TOKEN);

      assertThat(selected.events())
          .extracting(ChangeEvent::after)
          .isEqualTo(rows.stream().filter(row -> row.getInt("tenant") == 1).toList());
      assertThat(selected.segments())
          .last()
          .isEqualTo(new SelectedRows.Segment(selected.events().size(), chunk.getEndState()));
      assertThat(selected.segments().size()).isLessThanOrEqualTo(hasKey ? 1 + movedRowCount : 9);
      int startIndex = 0;
      for (SelectedRows.Segment segment : selected.segments()) {
        List<ChangeEvent> events = selected.events().subList(startIndex, segment.endIndex());
        var cursors = new EventCursors(events, segment.endState().toProgress(TOKEN).cursor());
        for (int index = 0; index < events.size(); index++) {
          long derivedCount =
              ScanState.fromCursor(cursors.getProgressAfter(index).cursor())
                  .current()
                  .deliveredCount();
          long exactCount = events.get(index).after().getLong("id") + 1 - movedRowCount;
          if (hasKey && exactCount > 0) {
            assertThat(derivedCount).isGreaterThanOrEqualTo(exactCount);
          } else {
            assertThat(derivedCount).isEqualTo(exactCount);
          }
        }
        startIndex = segment.endIndex();
      }
    }
  }
}
