package io.tidemark.server.consensus;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link PeerService}s of one node by name, whatever transport calls them. Thread-safe. */
public final class ServiceRegistry {
  private final Map<String, PeerService> servicesByName = new ConcurrentHashMap<>();

  public void registerService(String serviceName, PeerService service) {
    if (servicesByName.putIfAbsent(serviceName, service) != null) {
      throw new IllegalStateException("peer service " + serviceName + " is already registered");
    }
  }

  /** Yields the response of {@code serviceName} to a request of {@code senderId}. */
  public CompletableFuture<byte[]> callService(
      String senderId, String serviceName, byte[] request) {
    PeerService service = servicesByName.get(serviceName);
    return service == null
        ? CompletableFuture.failedFuture(
            new IOException("peer service " + serviceName + " is not registered"))
        : service.handleRequest(senderId, request);
  }
}
