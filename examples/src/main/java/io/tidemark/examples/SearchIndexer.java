package io.tidemark.examples;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Builds an in-memory word index of orders from a snapshot, keeps it current from the stream, and
 * prints the orders that match a word whenever they change. Not thread-safe.
 */
public final class SearchIndexer {
  private record OrderId(int shard, long id) {}

  private final Map<String, Set<OrderId>> ordersByWord = new HashMap<>();
  private final Map<OrderId, List<String>> wordsByOrder = new HashMap<>();

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      System.err.println("usage: SearchIndexer CLIENT_JSON WORD");
      System.exit(2);
    }
    var request =
        SubscriptionRequest.builder().table("shop.orders").from(StartPosition.snapshot()).build();
    try (TidemarkClient client = TidemarkClient.connect(Path.of(arguments[0]));
        Subscription subscription = client.subscribe(request)) {
      new SearchIndexer().printMatches(subscription, arguments[1]);
    }
  }

  private void printMatches(Subscription subscription, String word) throws InterruptedException {
    List<Long> printedIds = List.of();
    while (true) {
      EventBatch batch = subscription.pollBatch(Duration.ofSeconds(1));
      if (batch == null) {
        continue;
      }
      batch.events().forEach(this::applyEvent);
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

  void applyEvent(ChangeEvent event) {
    int shard = event.token().shard();
    if (event.operation() == Operation.TRUNCATE) {
      List.copyOf(wordsByOrder.keySet()).stream()
          .filter(order -> order.shard() == shard)
          .forEach(this::removeOrder);
    } else if (event.key() != null) {
      OrderId order = new OrderId(shard, event.key().getLong(0));
      removeOrder(order);
      if (event.after() != null) {
        addOrder(order, String.valueOf(event.after().getString("item")));
      }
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
