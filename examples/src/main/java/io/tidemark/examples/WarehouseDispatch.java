package io.tidemark.examples;

import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dispatches each order that is paid in full and in stock, and none that was refunded first.
 * Instances share the shards as a consumer group.
 *
 * <p>An order, its items and its payments can commit in any order, so each change starts a check. A
 * read cannot exclude a later refund, so only a conditional update on the primary decides. The
 * event of that update sends the instruction, which therefore survives a crash and a commit with an
 * unknown outcome. It can repeat, so the warehouse must treat the order id as an idempotency key.
 * Thread-safe.
 */
public final class WarehouseDispatch implements EventHandler {
  private static final TableName ORDERS = TableName.parse("shop.orders");
  private static final String ITEMS = "shop.items";
  private static final String PAYMENTS = "shop.payments";

  /** Only the changes that can make an order ready, and only the columns that the handler uses. */
  static final Selection SELECTION =
      Selection.of(
          TableSelection.of(ORDERS)
              .where("status", "PAID", "DISPATCHED")
              .changed("status", "total")
              .columns("status"),
          TableSelection.of(ITEMS).changed("order_id", "in_stock").columns("order_id"),
          TableSelection.of(PAYMENTS).changed("order_id", "amount").columns("order_id"));

  private static final String CLAIM_SQL =
      """
      UPDATE shop.orders SET status = 'DISPATCHED'
      WHERE id = ? AND status = 'PAID'
        AND total <= (SELECT IFNULL(SUM(amount), 0) FROM shop.payments WHERE order_id = orders.id)
        AND NOT EXISTS (SELECT 1 FROM shop.items WHERE order_id = orders.id AND NOT in_stock)
      """;

  /** Sets an order to {@code DISPATCHED} on the primary, if it is still paid and in stock. */
  interface OrderClaimer {
    void claimOrder(int shard, long orderId) throws SQLException;
  }

  private final TidemarkClient client;
  private final OrderClaimer claimer;
  private final Consumer<String> warehouse;

  WarehouseDispatch(TidemarkClient client, OrderClaimer claimer, Consumer<String> warehouse) {
    this.client = client;
    this.claimer = claimer;
    this.warehouse = warehouse;
  }

  public static void main(String[] arguments) throws Exception {
    var config =
        ClientConfigFile.load(Path.of(arguments.length > 0 ? arguments[0] : "client.json"));
    GroupOptions options = GroupOptions.of("warehouse-dispatch").withParallelism(8);
    SubscriptionRequest request =
        SubscriptionRequest.builder().select(SELECTION).from(StartPosition.earliest()).build();
    try (TidemarkClient client = TidemarkClient.connect(config, ClientOptions.DEFAULTS);
        JdbcClient jdbc = JdbcClient.connect(config, JdbcOptions.DEFAULTS)) {
      var handler =
          new WarehouseDispatch(
              client, (shard, orderId) -> claimOrder(jdbc, shard, orderId), System.out::println);
      try (GroupConsumer consumer = client.joinGroup(options, request, handler)) {
        Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
        consumer.awaitTermination();
      }
    }
  }

  @Override
  public void handleEvent(ChangeEvent event) throws InterruptedException, SQLException {
    Key key = event.key();
    if (key == null) {
      return;
    }
    // A transition is in the event's images. A read could return a later status, and miss it.
    if (event.table().equals(ORDERS)
        && hasStatus(event.after(), "DISPATCHED")
        && !hasStatus(event.before(), "DISPATCHED")) {
      warehouse.accept("dispatch order " + key.getLong(0));
    } else if (event.table().equals(ORDERS)) {
      checkOrder(event.token(), key.getLong(0));
    } else {
      // An update can move a child from one order to another.
      for (long orderId :
          Stream.of(event.before(), event.after())
              .filter(Objects::nonNull)
              .map(row -> row.getLong("order_id"))
              .distinct()
              .toList()) {
        checkOrder(event.token(), orderId);
      }
    }
  }

  /** Reads from a replica, so that the primary sees only the orders that are worth a claim. */
  private void checkOrder(Token token, long orderId) throws InterruptedException, SQLException {
    MultiReadResult result =
        client.read(
            token,
            List.of(
                ReadRequest.of(ORDERS, List.of(Key.of(orderId))).withColumns("status", "total"),
                ReadRequest.ofWhere(ITEMS, "order_id", orderId).withColumns("in_stock"),
                ReadRequest.ofWhere(PAYMENTS, "order_id", orderId).withColumns("amount")));
    Row order = result.getFirstRow(0);
    if (order == null || !hasStatus(order, "PAID")) {
      return;
    }
    boolean isInStock = result.getRows(1).stream().allMatch(item -> item.getInt("in_stock") != 0);
    BigDecimal paidAmount =
        result.getRows(2).stream()
            .map(payment -> payment.getBigDecimal("amount"))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    if (isInStock && paidAmount.compareTo(order.getBigDecimal("total")) >= 0) {
      claimer.claimOrder(token.shard(), orderId);
    } else {
      warehouse.accept("hold order " + orderId);
    }
  }

  private static boolean hasStatus(@Nullable Row order, String status) {
    return order != null && status.equals(order.getString("status"));
  }

  /** A service would wrap each shard's data source in a connection pool. */
  private static void claimOrder(JdbcClient jdbc, int shard, long orderId) throws SQLException {
    try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
        PreparedStatement claim = connection.prepareStatement(CLAIM_SQL)) {
      claim.setLong(1, orderId);
      claim.executeUpdate();
    }
  }
}
