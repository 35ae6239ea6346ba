package io.tidemark.protocol.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanStateTest {
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final Token TOKEN = Token.endOf(1, 0, 9);

  @Test
  void keepsTheSelectionInEveryCursor() {
    ScanState initial =
        ScanState.createInitial(5).withSelection(ScanState.hashSelection(List.of(TABLE)));
    ScanState inTable = initial.withCurrent(TableCursor.createAtStart(TABLE, 7));
    for (ScanState state :
        List.of(
            initial, inTable, inTable.completeTable(), inTable.addRescanTables(List.of(TABLE)))) {
      assertThat(ScanState.resumeFrom(state.toProgress(TOKEN).cursor())).isEqualTo(state);
    }
  }

  @Test
  void decodesACursorWithoutASelection() {
    Key fields = Key.of(1, 5, 8, 100, 200, "shop", "orders", 0);
    assertThat(ScanState.resumeFrom(new SnapshotCursor(TOKEN, fields.toByteArray())))
        .isEqualTo(
            new ScanState(0, 5, ScanState.ALL_TABLES_MASK, 8, 100, 200, TABLE, List.of(), null));
  }
}
