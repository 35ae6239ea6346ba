package io.tidemark.server.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoreQuarantinesTest {
  private static final TableName TABLE = new TableName("shop", "orders");

  private final QuarantineSet marks = new QuarantineSet();
  private final RestoreQuarantines quarantines = new RestoreQuarantines(marks);

  @Test
  void liftsAMarkOnlyIfTheComparedReplicaHadEachOfItsCauses() {
    markTable(10);
    markTable(20);

    // This replica cloned the primary after the first cause.
    quarantines.applyEnd(createEnd(QuarantineEnd.Kind.LIFTED, 20, 25));
    assertThat(marks.isEmpty()).isFalse();
    quarantines.applyEnd(createEnd(QuarantineEnd.Kind.EQUAL, 10, 26));
    assertThat(marks.findMark(TABLE).isStrict()).isTrue();
    quarantines.applyEnd(createEnd(QuarantineEnd.Kind.LIFTED, 10, 27));
    assertThat(marks.isEmpty()).isTrue();
  }

  @Test
  void aReplicaKnowsItsFirstCauseAfterARestartOfMysqlButNotAfterAClone() throws IOException {
    markTable(10);
    markTable(20);

    marks.restoreState(marks::getState, state -> {});
    assertThat(marks.findFirstPosition(TABLE)).isEqualTo(10);
    assertThat(marks.getUnreproducedEndCount()).isZero();

    marks.restoreState(() -> QuarantineState.EMPTY, state -> {});
    markTable(30);
    assertThat(marks.findFirstPosition(TABLE)).isEqualTo(30);
    assertThat(marks.getUnreproducedEndCount()).isOne();
  }

  private void markTable(long position) {
    marks.markTables(Set.of(TABLE), QuarantineReason.INEXACT_TRANSACTION, position);
  }

  private static QuarantineEnd createEnd(
      QuarantineEnd.Kind kind, long firstPosition, long position) {
    return new QuarantineEnd(
        kind, position, List.of(new QuarantineEnd.Table(TABLE, firstPosition)));
  }
}
