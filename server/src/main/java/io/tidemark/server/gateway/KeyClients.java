package io.tidemark.server.gateway;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.server.security.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's clients that act with their callers' API keys. Only a node has the history of DDL
 * that a column list needs, so the gateway passes such a key's requests on. Thread-safe.
 */
final class KeyClients implements AutoCloseable {
  private final Supplier<ClientConfig> nodes;
  private final FrameAllocator frameAllocator;
  private final Map<Principal, TidemarkClient> clientsByPrincipal = new HashMap<>();

  /** Started on first use. */
  private @Nullable EventLoops eventLoops;

  KeyClients(Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    this.nodes = nodes;
    this.frameAllocator = frameAllocator;
  }

  /** Returns the client of {@code principal}, which callers do not close. */
  synchronized TidemarkClient getClient(Principal principal) {
    if (eventLoops == null) {
      eventLoops = new EventLoops(1, frameAllocator);
    }
    ClientOptions options =
        ClientOptions.DEFAULTS
            .withClientName("gateway")
            .withEventLoops(eventLoops)
            .withLocalReplicaFirst(true);
    return clientsByPrincipal.computeIfAbsent(
        principal,
        unused ->
            TidemarkClient.connect(
                () -> nodes.get().withApiKey(principal.getPresentedKey()), options));
  }

  void closeRevokedClients() {
    removeClients(Principal::isRevoked).forEach(TidemarkClient::close);
  }

  @Override
  public void close() {
    removeClients(principal -> true).forEach(TidemarkClient::close);
    EventLoops started;
    synchronized (this) {
      started = eventLoops;
    }
    if (started != null) {
      started.close();
    }
  }

  /** Closing waits for the event loop, whose callbacks can need this object's lock. */
  private synchronized List<TidemarkClient> removeClients(Predicate<Principal> isRemoved) {
    List<Principal> principals = clientsByPrincipal.keySet().stream().filter(isRemoved).toList();
    return principals.stream().map(clientsByPrincipal::remove).toList();
  }
}
