package io.tidemark.server.quarantine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.TableReference;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuarantineSetTest {
  private static final TableName TABLE = new TableName("a.b", "ü`\n");
  private static final List<TableName> TABLES = List.of(TABLE);

  private final QuarantineSet quarantine = new QuarantineSet();

  @Test
  void comparisonBeforeTheLatestCauseReleasesNothing() {
    quarantine.markTables(TABLES, QuarantineReason.COMPARISON, 5);
    quarantine.narrowToKeys(TABLE, Set.of(Key.of(1)), 5);
    quarantine.markTables(TABLES, QuarantineReason.INEXACT_TRANSACTION, 9);
    quarantine.narrowToKeys(TABLE, Set.of(Key.of(1)), 8);
    quarantine.resumeStrictApply(TABLES, 8);
    quarantine.liftMarks(TABLES, 8);
    assertThat(quarantine.findMark(TABLE))
        .isEqualTo(
            new QuarantineMark(
                Set.of(QuarantineReason.COMPARISON, QuarantineReason.INEXACT_TRANSACTION),
                9,
                null,
                false));

    quarantine.liftMarks(TABLES, 9);
    assertThat(quarantine.isEmpty()).isTrue();
  }

  @Test
  void laterSpreadKeepsAComparisonValidOnlyIfItCoveredTheSource() {
    TableName child = new TableName("shop", "child");
    TableName grandchild = new TableName("shop", "grandchild");
    quarantine.markTables(List.of(TABLE, child, grandchild), QuarantineReason.INEXACT_DDL, 5);
    quarantine.spreadMark(TABLE, List.of(child), 8);
    quarantine.spreadMark(child, List.of(grandchild), 9);

    quarantine.liftMarks(List.of(child, grandchild), 7);
    assertThat(quarantine.getState().marks()).containsOnlyKeys(TABLE, child, grandchild);

    quarantine.liftMarks(List.of(TABLE, child, grandchild), 7);
    assertThat(quarantine.isEmpty()).isTrue();
  }

  @Test
  void spreadToAnUnmarkedTableIsANewCause() {
    TableName child = new TableName("shop", "child");
    quarantine.markTables(TABLES, QuarantineReason.INEXACT_DDL, 5);
    quarantine.spreadMark(TABLE, List.of(child), 8);

    quarantine.liftMarks(List.of(TABLE, child), 7);

    assertThat(quarantine.getState().listInexactTables()).containsExactly(child);
  }

  @Test
  void stateForAnEarlierReleaseHasAllConnectedTablesOfKnownCauses() {
    TableName parent = new TableName("shop", "parent");
    TableName compared = new TableName("shop", "compared");
    Catalog catalog =
        Catalog.EMPTY.withTableDefinitions(
            Map.of(),
            List.of(
                new TableReference(TABLE, parent),
                new TableReference(compared, new TableName("shop", "other"))));
    quarantine.markTables(TABLES, QuarantineReason.INEXACT_DDL, 5);
    quarantine.markTables(List.of(compared), QuarantineReason.COMPARISON, 5);

    QuarantineState state = quarantine.getState().withConnectedTables(catalog);

    assertThat(state.marks()).containsOnlyKeys(TABLE, parent, compared);
    assertThat(state.listInexactTables()).containsExactlyInAnyOrder(TABLE, parent);
  }

  @Test
  void storesEveryChangeExceptLaterPositions() throws IOException {
    List<byte[]> writes = new ArrayList<>();
    quarantine.restoreState(() -> QuarantineState.EMPTY, writes::add);
    quarantine.markTables(TABLES, QuarantineReason.COMPARISON, 5);
    quarantine.markTables(TABLES, QuarantineReason.COMPARISON, 6);
    quarantine.narrowToKeys(TABLE, Set.of(Key.of(1, "a"), Key.of(2, "")), 6);
    quarantine.requestClone("a definition differs");
    assertThat(writes).hasSize(3);
    assertThat(QuarantineState.fromByteArray(writes.get(2), 6)).isEqualTo(quarantine.getState());
  }

  @Test
  void failedWriteLeavesTheMark() throws IOException {
    quarantine.markTables(TABLES, QuarantineReason.COMPARISON, 5);
    quarantine.restoreState(
        quarantine::getState,
        encodedState -> {
          throw new IOException("disk full");
        });
    assertThatThrownBy(() -> quarantine.liftMarks(TABLES, 5)).hasMessageContaining("disk full");
    assertThat(quarantine.findMark(TABLE)).isNotNull();
  }
}
