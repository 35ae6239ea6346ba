package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** One consumer of each kind, which reads back every order that it receives. Not thread-safe. */
final class TopologyConsumers implements AutoCloseable {
  private record Subscriber(TidemarkClient client, Subscription subscription) {}

  private final List<TidemarkClient> clients = new ArrayList<>();
  private final Map<String, Subscriber> subscribersByName = new TreeMap<>();
  private final Map<String, Set<Long>> orderIdsByName = new TreeMap<>();
  private final GroupConsumer member;

  TopologyConsumers(ClientConfig config, ClientConfig.Gateway gateway) throws Exception {
    subscribe("latest", config, StartPosition.latest());
    subscribe("snapshot", config, StartPosition.snapshot());
    subscribe("gateway", config.withGateways(List.of(gateway)), StartPosition.latest());
    TidemarkClient client = connectClient("group", config);
    Set<Long> orderIds = orderIdsByName.get("group");
    member =
        client.joinGroup(
            GroupOptions.of("dispatch"),
            createRequest(StartPosition.latest()),
            event -> readBack(client, event, orderIds));
  }

  GroupConsumer getMember() {
    return member;
  }

  /** Handles the available events, and returns the ids that each consumer has read back. */
  Map<String, Set<Long>> pollOrderIds() throws InterruptedException {
    for (var entry : subscribersByName.entrySet()) {
      for (ChangeEvent event : entry.getValue().subscription().poll(Duration.ZERO)) {
        readBack(entry.getValue().client(), event, orderIdsByName.get(entry.getKey()));
      }
    }
    return orderIdsByName;
  }

  @Override
  public void close() {
    member.close();
    clients.forEach(TidemarkClient::close);
  }

  private void subscribe(String name, ClientConfig config, StartPosition start) throws Exception {
    TidemarkClient client = connectClient(name, config);
    Subscription subscription = client.subscribe(createRequest(start));
    subscription.whenStarted().get();
    subscribersByName.put(name, new Subscriber(client, subscription));
  }

  private TidemarkClient connectClient(String name, ClientConfig config) {
    orderIdsByName.put(name, ConcurrentHashMap.newKeySet());
    TidemarkClient client = TidemarkClient.connect(config);
    clients.add(client);
    return client;
  }

  private static SubscriptionRequest createRequest(StartPosition start) {
    return SubscriptionRequest.builder().table("shop.orders").from(start).build();
  }

  private static void readBack(TidemarkClient client, ChangeEvent event, Set<Long> orderIds)
      throws InterruptedException {
    if (event.operation() != Operation.DDL) {
      assertThat(client.readRow(event)).isNotNull();
      orderIds.add(event.key().getLong(0));
    }
  }
}
