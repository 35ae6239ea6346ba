package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.InMemoryClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows how to test a consumer without a cluster. */
class ExamplesTest {
  private static final TableSchema ORDERS =
      new TableSchema(
          TableName.parse("shop.orders"),
          List.of(
              Column.of("id", ColumnType.BIGINT),
              Column.of("item", ColumnType.VARCHAR),
              new Column("total", ColumnType.DECIMAL, false, false, 10, 2),
              Column.of("status", ColumnType.VARCHAR)),
          List.of(0));
  private static final TableSchema PAYMENTS =
      new TableSchema(
          TableName.parse("shop.payments"),
          List.of(
              Column.of("id", ColumnType.BIGINT),
              Column.of("order_id", ColumnType.BIGINT),
              new Column("amount", ColumnType.DECIMAL, false, false, 10, 2)),
          List.of(0));

  private static final TableSchema ITEMS =
      new TableSchema(
          TableName.parse("shop.items"),
          List.of(
              Column.of("id", ColumnType.BIGINT),
              Column.of("order_id", ColumnType.BIGINT),
              Column.of("in_stock", ColumnType.TINYINT)),
          List.of(0));

  private final InMemoryClient client = new InMemoryClient(1, ORDERS, ITEMS, PAYMENTS);

  private final List<String> instructions = new ArrayList<>();
  private final List<Long> claimedIds = new ArrayList<>();
  private final WarehouseDispatch dispatch =
      new WarehouseDispatch(client, (shard, orderId) -> claimedIds.add(orderId), instructions::add);

  @BeforeEach
  void addIndexes() {
    client.addIndex("shop.items", "order_id");
    client.addIndex("shop.payments", "order_id");
  }

  @Test
  void holdsAnOrderUntilAllItsItemsAreInStock() throws Exception {
    client.putRow(0, "shop.payments", 1, 1, "20.00");
    client.putRow(0, "shop.items", 10, 1, 1);
    client.putRow(0, "shop.items", 11, 1, 0);
    client.putRow(0, "shop.items", 20, 2, 0);
    dispatch.handleEvent(client.putRow(0, "shop.orders", 1, "lamp", "20.00", "PAID"));
    assertThat(claimedIds).isEmpty();

    dispatch.handleEvent(client.putRow(0, "shop.items", 11, 1, 1));

    assertThat(claimedIds).containsExactly(1L);
  }

  @Test
  void claimsAnOrderOnceItsPaymentIsComplete() throws Exception {
    dispatch.handleEvent(client.putRow(0, "shop.orders", 1, "lamp", "20.00", "PAID"));
    dispatch.handleEvent(client.putRow(0, "shop.payments", 1, 1, "5.00"));
    assertThat(claimedIds).isEmpty();
    dispatch.handleEvent(client.putRow(0, "shop.payments", 2, 1, "15.00"));
    assertThat(claimedIds).containsExactly(1L);
    assertThat(instructions).containsOnly("hold order 1");
  }

  @Test
  void dispatchesAClaimedOrderWhoseRowHasChangedAgain() throws Exception {
    ChangeEvent claim = client.putRow(0, "shop.orders", 1, "lamp", "20.00", "DISPATCHED");
    client.deleteRow(0, "shop.orders", Key.of(1));
    dispatch.handleEvent(claim);
    assertThat(instructions).containsExactly("dispatch order 1");
  }

  @Test
  void dispatchReceivesOnlyTheChangesThatItNeeds() throws Exception {
    var request = SubscriptionRequest.builder().select(WarehouseDispatch.SELECTION).build();
    try (Subscription subscription = client.subscribe(request)) {
      client.putRow(0, "shop.orders", 1, "lamp", "20.00", "NEW");
      client.putRow(0, "shop.orders", 1, "lamp", "20.00", "PAID");
      client.putRow(0, "shop.orders", 1, "red lamp", "20.00", "PAID");
      client.putRow(0, "shop.payments", 7, 1, "20.00");
      client.putRow(0, "shop.orders", 1, "red lamp", "20.00", "DISPATCHED");

      List<ChangeEvent> events = subscription.poll(Duration.ZERO);
      assertThat(events)
          .extracting(event -> event.after().getValues())
          .containsExactly(List.of("PAID"), List.of(1L), List.of("DISPATCHED"));
      for (ChangeEvent event : events) {
        dispatch.handleEvent(event);
      }
      assertThat(instructions).containsExactly("dispatch order 1");
    }
  }

  @Test
  void indexFollowsUpdatesAndDeletes() throws InterruptedException {
    SearchIndexer indexer = new SearchIndexer(client);
    indexer.applyEvent(client.putRow(0, "shop.orders", 1, "Red lamp", 20, "NEW"));
    indexer.applyEvent(client.putRow(0, "shop.orders", 2, "red chair", 20, "NEW"));
    assertThat(indexer.findOrderIds("red")).containsExactly(1L, 2L);

    indexer.applyEvent(client.putRow(0, "shop.orders", 1, "blue lamp", 20, "NEW"));
    indexer.applyEvent(client.deleteRow(0, "shop.orders", Key.of(2)));
    assertThat(indexer.findOrderIds("red")).isEmpty();
  }
}
