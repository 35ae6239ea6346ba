package io.tidemark.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.catalog.ColumnSignature;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionEvictions;
import io.tidemark.server.conversion.ConversionSummary;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConversionSummaryTest {
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final ColumnSignature COLUMN =
      new ColumnSignature(ColumnType.DECIMAL, 2, 4, true, "binary", false, "hash", List.of());
  private static final ColumnConversion CONVERSION =
      new ColumnConversion(TABLE, "id", Effect.CONVERTED, COLUMN, null);

  @Test
  void listsTheConversionsOfARange() {
    ConversionSummary summary = ConversionSummary.EMPTY.extendBy(5, List.of(CONVERSION));

    assertThat(summary.isCompleteAfter(0)).isTrue();
    assertThat(summary.listConversions(TABLE, 4, 5)).containsExactly(CONVERSION);
    assertThat(summary.listConversions(TABLE, 5, 9)).isEmpty();
    assertThat(summary.listConversions(TABLE, 0, 4)).isEmpty();
  }

  @Test
  void isIncompleteBeforeUnknownDdlAndRemovedTables() {
    var removal = new ColumnConversion(TABLE, "id", Effect.TABLE_REMOVED, COLUMN, null);

    for (ConversionSummary summary :
        List.of(
            ConversionSummary.EMPTY.extendBy(5, null),
            ConversionSummary.EMPTY.extendBy(5, List.of(removal)))) {
      assertThat(summary.isCompleteAfter(4)).isFalse();
      assertThat(summary.isCompleteAfter(5)).isTrue();
      assertThat(summary.hasEvictionAfter(TABLE, 0)).isFalse();
    }
  }

  @Test
  void storesTheEvictionOfTheOldestConversion() {
    ConversionSummary summary =
        ConversionSummary.EMPTY
            .extendBy(5, List.of(CONVERSION))
            .extendBy(8, Collections.nCopies(ConversionSummary.MAX_ENTRY_COUNT, CONVERSION));
    ByteBuf buffer = Unpooled.buffer();
    summary.writeTo(buffer);

    assertThat(ConversionSummary.readFrom(buffer, new HashMap<>())).isEqualTo(summary);
    assertThat(summary.listConversions(TABLE, 0, 8)).hasSize(ConversionSummary.MAX_ENTRY_COUNT);
    assertThat(summary.hasEvictionAfter(TABLE, 4)).isTrue();
    assertThat(summary.hasEvictionAfter(TABLE, 5)).isFalse();
    assertThat(summary.hasEvictionAfter(new TableName("shop", "other"), 4)).isFalse();
    assertThat(summary.isCompleteAfter(4)).isFalse();
  }

  @Test
  void reportsAnEvictionBeyondTheTableLimit() {
    ConversionSummary summary = createSummaryBeyondTableLimit();

    assertThat(summary.hasEvictionAfter(TABLE, 4)).isTrue();
    assertThat(summary.hasEvictionAfter(TABLE, 5)).isFalse();
    assertThat(summary.hasEvictionAfter(new TableName("shop", "t0"), 5)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Evictions beyond the table limit count for every table",
      withExceptions = AssertionError.class)
  void reportsNoEvictionForAnUnalteredTableBeyondTheTableLimit() {
    assertThat(createSummaryBeyondTableLimit().hasEvictionAfter(new TableName("shop", "other"), 4))
        .isFalse();
  }

  private static ConversionSummary createSummaryBeyondTableLimit() {
    List<ColumnConversion> otherConversions =
        IntStream.range(0, ConversionSummary.MAX_ENTRY_COUNT + ConversionEvictions.MAX_TABLE_COUNT)
            .mapToObj(index -> CONVERSION.withTable(new TableName("shop", "t" + index)))
            .toList();
    return ConversionSummary.EMPTY.extendBy(5, List.of(CONVERSION)).extendBy(8, otherConversions);
  }
}
