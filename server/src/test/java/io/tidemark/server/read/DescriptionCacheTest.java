package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.change.DecodedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DescriptionCacheTest {
  private static final TableName ORDERS = new TableName("shop", "orders");
  private static final TableName LEDGER = new TableName("shop", "ledger");

  private final List<DecodedTransaction> transactions = new ArrayList<>();
  private final RowCache rows = new RowCache(1 << 20, this::getDecoded);
  private final ChangeIndex changes = new ChangeIndex(this::getDecoded, 1 << 20);
  private final DescriptionCache<String> cache = new DescriptionCache<>(changes, "table"::equals);

  @BeforeEach
  void startAtPositionZero() {
    rows.prepareVisible(0);
    changes.advanceTo(0);
  }

  @Test
  void keepsADescriptionUntilDdlOfItsTable() {
    putDescription("table");
    commitEffect(new InvalidateTable(LEDGER, InvalidateTable.Cause.DDL));
    assertThat(findDescription()).isEqualTo("table");

    commitEffect(new InvalidateTable(ORDERS, InvalidateTable.Cause.DDL));
    assertThat(findDescription()).isNull();
    commitEffect(new InvalidateTable(LEDGER, InvalidateTable.Cause.DDL));
    assertThat(findDescription()).isNull();
  }

  @Test
  void dropsADescriptionAtDdlOfUnknownTables() {
    putDescription("table");
    commitEffect(new InvalidateAll());
    assertThat(findDescription()).isNull();
  }

  @Test
  void dropsAViewsDescriptionAtAnyDdl() {
    putDescription("view");
    commitEffect(new InvalidateTable(LEDGER, InvalidateTable.Cause.UNLOGGED_CHANGE));
    assertThat(findDescription()).isEqualTo("view");
    commitEffect(new InvalidateTable(LEDGER, InvalidateTable.Cause.DDL));
    assertThat(findDescription()).isNull();
  }

  @Test
  void dropsADescriptionWhenMysqlRestarts() {
    putDescription("table");
    rows.handleInvalidation();
    rows.prepareVisible(0);
    assertThat(findDescription()).isNull();
  }

  private DecodedTransaction getDecoded(long position) {
    return transactions.get((int) position - 1);
  }

  private void commitEffect(CacheEffect effect) {
    transactions.add(new DecodedTransaction(transactions.size() + 1, List.of(effect)));
    rows.prepareVisible(transactions.size());
    changes.advanceTo(transactions.size());
  }

  private void putDescription(String description) {
    var fill = rows.beginFill(ORDERS, List.of());
    cache.putDescription(ORDERS, description, fill.startPosition, fill.schemaEpoch);
  }

  private @Nullable String findDescription() {
    var fill = rows.beginFill(ORDERS, List.of());
    return cache.findDescription(ORDERS, fill.startPosition, fill.schemaEpoch);
  }
}
