package io.tidemark.examples;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds an in-memory word index of orders from a snapshot, keeps it current from the stream, and
 * prints the orders that match a word whenever they change. Not thread-safe.
 */
public final class SearchIndexer {
  private record OrderId(int shard, long id) {}

  private static final int KEYS_PER_READ = 1_000;

  private final TidemarkClient client;
  private final Map<String, Set<OrderId>> ordersByWord = new HashMap<>();
  private final Map<OrderId, List<String>> wordsByOrder = new HashMap<>();

  SearchIndexer(TidemarkClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      System.err.println("usage: SearchIndexer CLIENT_JSON WORD");
      System.exit(2);
    }
    var request =
        SubscriptionRequest.builder().table("shop.orders").from(StartPosition.snapshot()).build();
    try (TidemarkClient client = TidemarkClient.connect(Path.of(arguments[0]));
        Subscription subscription = client.subscribe(request)) {
      new SearchIndexer(client).printMatches(subscription, arguments[1]);
    }
  }

  private void printMatches(Subscription subscription, String word) throws InterruptedException {
    List<Long> printedIds = List.of();
    while (true) {
      EventBatch batch = subscription.pollBatch(Duration.ofSeconds(1));
      if (batch == null) {
        continue;
      }
      for (ChangeEvent event : batch.events()) {
        applyEvent(event);
      }
      // An index on disk would store batch.getResumePosition() with its changes.
      if (batch.snapshot() != null) {
        System.err.printf(
            "shard %d: %d rows loaded%n", batch.getShard(), batch.snapshot().rowCount());
      }
      List<Long> orderIds = findOrderIds(word);
      if (!orderIds.equals(printedIds)) {
        System.out.println(word + ": " + orderIds);
        printedIds = orderIds;
      }
    }
  }

  void applyEvent(ChangeEvent event) throws InterruptedException {
    int shard = event.token().shard();
    if (event.operation() == Operation.TRUNCATE) {
      listOrders(shard).forEach(this::removeOrder);
    } else if (event.operation() == Operation.CASCADE) {
      reloadOrders(event, listOrders(shard));
    } else if (event.key() != null) {
      setOrder(new OrderId(shard, event.key().getLong(0)), event.after());
    }
  }

  /**
   * MySQL does not log the rows of a foreign key's cascade, so this reads the indexed orders again.
   * An index that stores the foreign key could limit that to the matches of {@code before()}.
   */
  private void reloadOrders(ChangeEvent cascade, List<OrderId> orders) throws InterruptedException {
    for (int start = 0; start < orders.size(); start += KEYS_PER_READ) {
      List<OrderId> batch = orders.subList(start, Math.min(orders.size(), start + KEYS_PER_READ));
      List<Key> keys = batch.stream().map(order -> Key.of(order.id())).toList();
      var rows = client.read(cascade.token(), cascade.table(), keys).rows();
      for (int index = 0; index < batch.size(); index++) {
        setOrder(batch.get(index), rows.get(index));
      }
    }
  }

  private List<OrderId> listOrders(int shard) {
    return wordsByOrder.keySet().stream().filter(order -> order.shard() == shard).toList();
  }

  private void setOrder(OrderId order, @Nullable Row row) {
    removeOrder(order);
    if (row != null) {
      addOrder(order, String.valueOf(row.getString("item")));
    }
  }

  List<Long> findOrderIds(String word) {
    return getOrders(word.toLowerCase(Locale.ROOT)).stream().map(OrderId::id).sorted().toList();
  }

  private void addOrder(OrderId order, String text) {
    List<String> words = List.of(text.toLowerCase(Locale.ROOT).split("\\s+", -1));
    wordsByOrder.put(order, words);
    words.forEach(word -> getOrders(word).add(order));
  }

  private void removeOrder(OrderId order) {
    wordsByOrder.getOrDefault(order, List.of()).forEach(word -> getOrders(word).remove(order));
    wordsByOrder.remove(order);
  }

  private Set<OrderId> getOrders(String word) {
    return ordersByWord.computeIfAbsent(word, unused -> new HashSet<>());
  }
}
