package io.tidemark.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.catalog.ColumnSignature;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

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
      assertThat(summary.hasEvictionAfter(0)).isFalse();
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
    assertThat(summary.hasEvictionAfter(4)).isTrue();
    assertThat(summary.hasEvictionAfter(5)).isFalse();
    assertThat(summary.isCompleteAfter(4)).isFalse();
  }
}
