package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventFilterTest {
  private static final Set<TableName> ORDERS = Set.of(new TableName("shop", "orders"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP DATABASE shop",
        "/* note */ drop\nschema shop",
        "-- note\n/*!40000 DROP DATABASE IF EXISTS shop*/"
      })
  void deliversADroppedDatabaseToSubscribersOfItsTables(String sql) {
    assertThat(isDelivered(sql, ORDERS, "shop.orders")).isTrue();
    assertThat(isDelivered(sql, Set.of(), "shop.orders")).isTrue();
    assertThat(isDelivered(sql, Set.of(), "other.orders")).isFalse();
    assertThat(isDelivered(sql, Set.of(new TableName("other", "orders")), "*")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE PROCEDURE shop.p() DROP DATABASE x",
        "/* DROP DATABASE */ ALTER DATABASE shop"
      })
  void deliversDefinitionsOnlyToKeysOfTheWholeDatabase(String sql) {
    assertThat(isDelivered(sql, ORDERS, "shop.orders")).isFalse();
    assertThat(isDelivered(sql, Set.of(), "shop.orders")).isFalse();
    assertThat(isDelivered(sql, ORDERS, "shop.*")).isTrue();
  }

  @Test
  void selectsAllTablesOfADatabaseOnlyForKeysThatAllowThem() {
    Set<TableName> tables = Set.of(TableName.parse("shop.*"));

    EventFilter filter = EventFilter.of(tables, new Principal("service", List.of("*"), false));

    assertThat(filter.accepts(new TableName("shop", "orders"), EventScope.TABLE)).isTrue();
    assertThat(filter.accepts(new TableName("other", "orders"), EventScope.TABLE)).isFalse();
    assertThat(isDelivered("ALTER DATABASE shop", tables, "shop.*")).isTrue();
    assertThatThrownBy(() -> isDelivered("DROP DATABASE shop", tables, "shop.orders"))
        .hasMessageContaining("may not read shop.*");
  }

  private static boolean isDelivered(String sql, Set<TableName> tables, String permission) {
    TableName database = new TableName("shop", "");
    var event = Deliveries.createDdlEvent(new Token(1, 0, 1, 0), database, sql);
    return EventFilter.of(tables, new Principal("service", List.of(permission), false))
        .accepts(database, EventScope.of(event));
  }
}
