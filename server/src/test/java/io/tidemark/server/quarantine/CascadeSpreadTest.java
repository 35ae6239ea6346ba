package io.tidemark.server.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.catalog.ReferentialAction;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CascadeSpreadTest {
  private static final TableName PARENT = new TableName("shop", "parent");
  private static final TableName CHILD = new TableName("shop", "child");

  private final QuarantineSet quarantine = new QuarantineSet();

  @Test
  void tableOfACycleGetsAnUnknownCauseOnce() {
    quarantine.markTables(Set.of(PARENT), QuarantineReason.UNDECIDED, 1);
    quarantine.markTables(Set.of(CHILD), QuarantineReason.APPLIER_FAILURE, 2);

    runCascade(3);
    runCascade(4);

    assertThat(getMark(CHILD).reasons()).contains(QuarantineReason.UNDECIDED);
    assertThat(getMark(CHILD).position()).isEqualTo(3);
  }

  /** Marks the tables for a write of {@link #PARENT} that cascades through both tables. */
  private void runCascade(long position) {
    var keys = List.of(createForeignKey(CHILD, PARENT), createForeignKey(PARENT, CHILD));
    Set<TableName> none = Set.of();
    var analysis =
        new TransactionAnalysis(
            Set.of(PARENT),
            none,
            Set.of(PARENT, CHILD),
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
