package io.tidemark.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OrderVersionsTest {
  private static final String NOTE = RandomText.generateText(7, 100);
  private static final TableSchema SCHEMA =
      new TableSchema(
          TableName.parse("bench.orders"),
          IntStream.range(0, 8)
              .mapToObj(
                  index ->
                      Column.of("c" + index, index < 5 ? ColumnType.BIGINT : ColumnType.VARCHAR))
              .toList(),
          List.of(0));

  @Test
  void countsUpdatesPerOrder() {
    OrderVersions versions = new OrderVersions(2);
    assertThat(LongStream.of(2, 1, 2, 3).map(versions::countEvent)).containsExactly(2L, 2L, 3L, 1L);
  }

  @Test
  void readsVersionOnlyOfConsistentOrder() {
    assertThat(OrderVersions.readVersion(createOrder(7, 3, 2001, NOTE), 7)).isEqualTo(3);
    assertThat(
            Stream.of(
                    null,
                    createOrder(8, 3, 2001, NOTE),
                    createOrder(7, 3, 2000, NOTE),
                    createOrder(7, 3, 2001, "1".repeat(100)))
                .map(row -> OrderVersions.readVersion(row, 7)))
        .containsOnly(OrderVersions.NO_VERSION);
  }

  private static Row createOrder(long id, long version, long amountCents, String note) {
    return Row.of(
        SCHEMA,
        id,
        1L,
        1L,
        version,
        amountCents,
        RandomText.generateText(7, 32),
        RandomText.generateText(7, 80),
        note);
  }
}
