package io.tidemark.examples;

import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Row;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Dispatches a paid order after checking its payment row. Instances share the shards as a consumer
 * group. An instruction can repeat, so the warehouse must treat the order id as an idempotency key.
 * Thread-safe.
 */
public final class WarehouseDispatch implements EventHandler {
  private final TidemarkClient client;
  private final Consumer<String> warehouse;

  WarehouseDispatch(TidemarkClient client, Consumer<String> warehouse) {
    this.client = client;
    this.warehouse = warehouse;
  }

  public static void main(String[] arguments) throws Exception {
    Path configFile = Path.of(arguments.length > 0 ? arguments[0] : "client.json");
    GroupOptions options = GroupOptions.of("warehouse-dispatch").withParallelism(8);
    SubscriptionRequest request =
        SubscriptionRequest.builder()
            .table("shop.orders")
            .keysOnly(true)
            .from(StartPosition.earliest())
            .build();
    Consumer<String> warehouse = System.out::println;
    try (TidemarkClient client = TidemarkClient.connect(configFile);
        GroupConsumer consumer =
            client.joinGroup(options, request, new WarehouseDispatch(client, warehouse))) {
      Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
      consumer.awaitTermination();
    }
  }

  @Override
  public void handleEvent(ChangeEvent event) throws InterruptedException {
    if (event.key() == null) {
      return;
    }
    ReadResult result = client.read(event.token(), event.table(), List.of(event.key()));
    Row order = result.getFirstRow();
    if (order == null || !"PAID".equals(order.getString("status"))) {
      return;
    }
    // The order may be newer than the event. With the result's token, the payment is as new as the
    // order, so an absent payment is really absent.
    Row payment = client.readRow(result.token(), "shop.payments", event.key());
    BigDecimal amount = payment == null ? null : payment.getBigDecimal("amount");
    boolean isPaidInFull = amount != null && amount.compareTo(order.getBigDecimal("total")) >= 0;
    warehouse.accept((isPaidInFull ? "dispatch" : "hold") + " order " + order.getLong("id"));
  }
}
