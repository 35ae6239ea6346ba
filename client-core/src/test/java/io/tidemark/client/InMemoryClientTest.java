package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InMemoryClientTest {
  private final InMemoryClient client = new InMemoryClient(2, Orders.SCHEMA);
  private final ChangeEvent insert = client.putRow(1, "shop.orders", 7, "NEW");

  @Test
  void snapshotContinuesIntoTheStreamAndResumes() throws Exception {
    Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().from(StartPosition.snapshot()).build());
    client.putRow(1, "shop.orders", 7, "PAID");
    assertThat(subscription.poll(Duration.ZERO))
        .extracting(ChangeEvent::operation)
        .containsExactly(Operation.READ, Operation.UPDATE);
    assertThat(client.readRow(insert).getString("status")).isEqualTo("PAID");

    ChangeEvent delete = client.deleteRow(1, "shop.orders", Key.of(7));
    var request = SubscriptionRequest.builder().from(subscription.getResumePositions()).build();
    assertThat(client.subscribe(request).poll(Duration.ZERO)).containsExactly(delete);
    assertThat(client.readRow(delete)).isNull();
  }

  @Test
  void groupIsPausedSkipsAnEventAndIsBackfilled() throws Exception {
    client.putRow(0, "shop.orders", 1, "NEW");
    List<String> handled = new CopyOnWriteArrayList<>();
    var admin = new GroupAdmin(client, Duration.ofSeconds(60));
    try (GroupConsumer member =
        client.joinGroup(
            GroupOptions.of("index"),
            SubscriptionRequest.builder().build(),
            event -> handled.add(event.operation() + " " + event.key()))) {
      Conditions.waitUntil("the group has offsets", member::isSnapshotComplete);
      admin.pauseGroup("index").join();
      Conditions.waitUntil("the member has no shard", () -> member.getOwnedShards().isEmpty());
      admin.skipEvent("index", client.deleteRow(1, "shop.orders", Key.of(7)).token()).join();
      client.putRow(0, "shop.orders", 1, "PAID");
      admin.backfillTable("index", TableName.parse("shop.orders")).join();
      admin.resumeGroup("index").join();
      Conditions.waitUntil(
          "the backfill ends",
          () ->
              admin.listGroups(null).join().groups().stream()
                  .allMatch(status -> status.snapshot() == null));
    }
    assertThat(handled).containsExactly("UPDATE (1)", "READ (1)");
  }

  @Test
  void resumingRequiresAPositionForEveryShard() {
    var request = SubscriptionRequest.builder().from(insert.token()).build();
    assertThatThrownBy(() -> client.subscribe(request))
        .hasMessageContaining("shard 0 has no start position");
  }

  @Test
  void listenerReadsWhileAnotherThreadWrites() throws Exception {
    Subscription subscription = client.subscribe(SubscriptionRequest.builder().build());
    Thread writer = new Thread(() -> client.putRow(1, "shop.orders", 7, "PAID"));
    writer.setDaemon(true);
    List<String> statuses = new CopyOnWriteArrayList<>();
    Runnable listener =
        () -> {
          if (statuses.isEmpty()) {
            writer.start();
            Conditions.waitUntil(
                "the writer waits for this listener",
                () ->
                    writer.getState() == Thread.State.BLOCKED
                        && client.readRow(insert).getString("status").equals("PAID"));
          }
          statuses.add(client.readAsync(insert).join().getFirstRow().getString("status"));
        };
    CompletableFuture.runAsync(() -> subscription.setReadableListener(listener))
        .get(60, TimeUnit.SECONDS);
    writer.join();
    assertThat(statuses).containsExactly("PAID", "PAID");
  }

  @Test
  void injectsReadErrors() {
    client.setReadError(ErrorCode.UNAVAILABLE);
    assertThatThrownBy(() -> client.readRow(insert)).isInstanceOf(RetryableException.class);
  }

  @Test
  void resolvesKeysByColumnName() throws Exception {
    Key formerKey = Key.of("NEW", 7).withColumnNames(List.of("status", "id"));
    assertThat(client.readRow(insert.token(), "shop.orders", formerKey)).isEqualTo(insert.after());
    Key replacedKey = Key.of(7).withColumnNames(List.of("number"));
    assertThatThrownBy(() -> client.readRow(insert.token(), "shop.orders", replacedKey))
        .hasFieldOrPropertyWithValue("code", ErrorCode.KEY_MISMATCH);
  }

  @Test
  void whereNeedsAnIndexAndReturnsRowsInKeyOrder() throws Exception {
    TableSchema items =
        new TableSchema(
            TableName.parse("shop.items"),
            List.of(Column.of("id", ColumnType.INT), Column.of("order_id", ColumnType.INT)),
            List.of(0));
    try (InMemoryClient itemClient = new InMemoryClient(1, items)) {
      itemClient.putRow(0, "shop.items", 10, 7);
      itemClient.putRow(0, "shop.items", 9, 7);
      Token token = itemClient.putRow(0, "shop.items", 1, 8).token();
      List<ReadRequest> reads = List.of(ReadRequest.ofWhere("shop.items", "ORDER_ID", "7"));
      assertThatThrownBy(() -> itemClient.read(token, reads)).hasMessageContaining("B-tree index");

      itemClient.addIndex("shop.items", "order_id");

      assertThat(itemClient.read(token, reads).getRows(0))
          .containsExactly(Row.of(items, 9, 7), Row.of(items, 10, 7));
    }
  }
}
