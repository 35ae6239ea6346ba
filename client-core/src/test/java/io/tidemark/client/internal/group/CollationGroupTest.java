package io.tidemark.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Orders;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CollationGroupTest {
  private static final TableSchema SCHEMA =
      new TableSchema(Orders.TABLE, List.of(Column.of("id", ColumnType.VARCHAR)), List.of(0));
  private static final TableSchema COMMON_SCHEMA =
      new TableSchema(Orders.TABLE, SCHEMA.getColumns(), List.of(0), true);

  @ParameterizedTest
  @CsvSource({"müller,order-1", "alice,bob", "Жанна,Динара", "北京,上海"})
  void insertDoesNotWaitForTheDeleteOfAnotherKey(String deleted, String inserted) {
    assertThat(waitsForDelete(deleted, inserted)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "müller,MUELLER",
    "Łódź,lodz",
    "lodz,Łódź",
    "straße,strasse",
    "x²,x2",
    "bar,'BAR '",
    "bär,bar",
    "bar,bär"
  })
  void insertWaitsForTheDeleteOfAKeyThatSomeCollationEquates(String deleted, String inserted) {
    for (TableSchema deleteSchema : List.of(SCHEMA, COMMON_SCHEMA)) {
      for (TableSchema insertSchema : List.of(SCHEMA, COMMON_SCHEMA)) {
        assertThat(
                waitsForDelete(findGroup(deleteSchema, deleted), findGroup(insertSchema, inserted)))
            .isTrue();
      }
    }
  }

  @Test
  void insertDoesNotWaitForTheDeleteOfASimilarKey() {
    assertThat(waitsForDelete("bar", "beer")).isFalse();
  }

  @Test
  void unknownCollationMayEquateAsciiLetters() {
    assertThat(waitsForDelete(findGroup(SCHEMA, "vax"), findGroup(SCHEMA, "wax"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value =
          "the client has no weights outside ASCII, so such keys conflict if only vowels differ",
      withExceptions = AssertionError.class)
  void insertDoesNotWaitForTheDeleteOfASimilarNonAsciiKey() {
    assertThat(waitsForDelete("bär", "beer")).isFalse();
  }

  private static boolean waitsForDelete(String deleted, String inserted) {
    return waitsForDelete(findGroup(COMMON_SCHEMA, deleted), findGroup(COMMON_SCHEMA, inserted));
  }

  private static boolean waitsForDelete(CollationGroup deleted, CollationGroup inserted) {
    return !Collections.disjoint(deleted.listContainingGroups(), inserted.listConflictingGroups());
  }

  private static CollationGroup findGroup(TableSchema schema, String key) {
    return CollationGroup.findGroup(
        ChangeEvent.forSnapshot(
            Token.endOf(1, 0, 1), Row.of(schema, key), TransactionInfo.forSnapshot(0)));
  }
}
