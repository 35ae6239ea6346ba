package io.tidemark.server.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.catalog.ReferentialAction;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CascadeSpreadTest {
  private static final TableName PARENT = new TableName("shop", "parent");
  private static final TableName CHILD = new TableName("shop", "child");

  private final QuarantineSet quarantine = new QuarantineSet();

  @ParameterizedTest
  @EnumSource(names = {"COMPARISON", "UNDECIDED", "IN_PLACE_REBUILD", "ACCEPTED_LOSS"})
  void childOfAWrittenParentGetsItsUnknownCause(QuarantineReason reason) {
    quarantine.markTables(Set.of(PARENT), reason, 1);
    quarantine.markTables(Set.of(PARENT), QuarantineReason.APPLIER_FAILURE, 2);
    quarantine.narrowToKeys(PARENT, Set.of(Key.of(1)), 2);

    runCascade(List.of(createForeignKey(CHILD, PARENT)), Set.of(CHILD), 3);

    assertThat(getMark(CHILD).reasons()).contains(reason);
    assertThat(getMark(PARENT).keys()).containsExactly(Key.of(1));
  }

  @Test
  void tableOfACycleGetsAnUnknownCauseOnce() {
    List<ForeignKey> cycle =
        List.of(createForeignKey(CHILD, PARENT), createForeignKey(PARENT, CHILD));
    quarantine.markTables(Set.of(PARENT), QuarantineReason.UNDECIDED, 1);
    quarantine.markTables(Set.of(CHILD), QuarantineReason.APPLIER_FAILURE, 2);

    runCascade(cycle, Set.of(PARENT, CHILD), 3);
    runCascade(cycle, Set.of(PARENT, CHILD), 4);

    assertThat(getMark(CHILD).reasons()).contains(QuarantineReason.UNDECIDED);
    assertThat(getMark(CHILD).position()).isEqualTo(3);
  }

  /** Marks the tables for a write of {@link #PARENT} that reaches {@code cascadeTables}. */
  private void runCascade(List<ForeignKey> keys, Set<TableName> cascadeTables, long position) {
    Set<TableName> none = Set.of();
    var analysis =
        new TransactionAnalysis(
            Set.of(PARENT),
            none,
            cascadeTables,
            none,
            none,
            Map.of(),
            Map.of(),
            false,
            false,
            false);
    new CascadeSpread(quarantine, new Catalog(keys, List.of(), false), analysis, position)
        .markDescendants();
  }

  private QuarantineMark getMark(TableName table) {
    return Objects.requireNonNull(quarantine.findMark(table));
  }

  private static ForeignKey createForeignKey(TableName child, TableName parent) {
    return new ForeignKey(
        new TableSchema(child, List.of(Column.of("number", ColumnType.INT)), List.of()),
        parent,
        List.of("number"),
        ReferentialAction.CASCADE,
        ReferentialAction.NONE);
  }
}
