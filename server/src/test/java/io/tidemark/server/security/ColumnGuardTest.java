package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.log.CommittedLog;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks a key without a grant token, for which all DDL counts as later. */
class ColumnGuardTest {
  private static final TableName LISTED = new TableName("shop", "orders");
  private static final TableName UNLISTED = new TableName("shop", "items");
  private static final TableName OTHER = new TableName("shop", "other");

  @Test
  void statementWithUnknownConversionsEndsTheGrantOfAllTables() {
    ColumnGuard guard = createGuard(ConversionSummary.EMPTY.extendBy(5, null));

    for (TableName table : List.of(LISTED, UNLISTED)) {
      assertThat(guard.allowsPosition(table, 4)).isTrue();
      assertThat(guard.allowsPosition(table, 5)).isFalse();
    }
  }

  @Test
  void evictedRenameStillEndsTheGrant() {
    var conversion = new ColumnConversion(OTHER, "id", Effect.CONVERTED, null, null);
    List<ColumnConversion> evicting =
        Collections.nCopies(ConversionSummary.MAX_ENTRY_COUNT, conversion);
    ColumnGuard guard =
        createGuard(
            ConversionSummary.EMPTY
                .extendBy(
                    5, List.of(createRename(LISTED, UNLISTED), createRename(UNLISTED, LISTED)))
                .extendBy(8, evicting));
    ColumnGuard unaffected = createGuard(ConversionSummary.EMPTY.extendBy(8, evicting));

    for (TableName table : List.of(LISTED, UNLISTED)) {
      assertThat(guard.allowsPosition(table, 4)).isTrue();
      assertThat(guard.allowsPosition(table, 9)).isFalse();
      assertThat(unaffected.allowsPosition(table, 9)).isTrue();
    }
  }

  @Test
  void secondRemovalDoesNotHideTheFirst() {
    var removal = List.of(new ColumnConversion(LISTED, "id", Effect.TABLE_REMOVED, null, null));
    ColumnGuard guard =
        createGuard(ConversionSummary.EMPTY.extendBy(5, removal).extendBy(8, removal));

    assertThat(guard.allowsPosition(LISTED, 6)).isFalse();
    assertThat(guard.allowsPosition(UNLISTED, 9)).isTrue();
  }

  private static ColumnConversion createRename(TableName source, TableName target) {
    return new ColumnConversion(
        target, ColumnConversion.ALL_COLUMNS, Effect.NAME_REASSIGNED, null, null, source);
  }

  private static ColumnGuard createGuard(ConversionSummary summary) {
    var log =
        (CommittedLog)
            Proxy.newProxyInstance(
                CommittedLog.class.getClassLoader(),
                new Class<?>[] {CommittedLog.class},
                (proxy, method, arguments) -> summary);
    var key = ApiKeyRecord.create("dispatch", "secret", List.of("shop.orders(id)", "shop.items"));
    return new ColumnGuard(key.toPrincipal(() -> true), log, 0);
  }
}
