package io.tidemark.server.repair;

import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Sends one type of request to any node of the shard, this one included, and serves the peers'
 * requests of that type. Thread-safe.
 */
final class NodeRequests<T> {
  /** Handles a request. It may block. */
  interface Handler<T> {
    byte[] handleRequest(T request) throws SQLException, IOException, InterruptedException;
  }

  private final RepairContext context;
  private final String serviceName;
  private final Handler<T> handler;
  private final Executor executor;

  NodeRequests(
      RepairContext context,
      String serviceName,
      Class<T> type,
      Handler<T> handler,
      Executor executor) {
    this.context = context;
    this.serviceName = serviceName;
    this.handler = handler;
    this.executor = executor;
    context
        .consensus()
        .registerService(
            serviceName,
            (peerId, request) ->
                peerId.equals(context.consensus().getState().leaderId())
                    ? handleAsync(() -> Json.fromBytes(request, type))
                    : CompletableFuture.failedFuture(
                        new IOException("node " + peerId + " is not the leader")));
  }

  /**
   * Sends {@code request} to {@code nodeIds} concurrently, and returns the responses in that order.
   *
   * @throws CopyException for the first node that fails, once all have finished
   */
  Map<String, byte[]> callNodes(List<String> nodeIds, T request, Duration timeout)
      throws CopyException, InterruptedException {
    List<CompletableFuture<byte[]>> futures =
        nodeIds.stream().map(nodeId -> sendRequest(nodeId, request, timeout)).toList();
    Map<String, byte[]> responses = new LinkedHashMap<>();
    CopyException failure = null;
    for (int index = 0; index < nodeIds.size(); index++) {
      try {
        responses.put(nodeIds.get(index), awaitResponse(nodeIds.get(index), futures.get(index)));
      } catch (ExecutionException e) {
        if (failure == null) {
          failure =
              new CopyException(nodeIds.get(index), Objects.requireNonNullElse(e.getCause(), e));
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    return responses;
  }

  byte[] callNode(String nodeId, T request, Duration timeout)
      throws CopyException, InterruptedException {
    return callNodes(List.of(nodeId), request, timeout).values().iterator().next();
  }

  /** A query's timeout is minutes, so the wait also ends when the node stops serving. */
  private byte[] awaitResponse(String nodeId, CompletableFuture<byte[]> response)
      throws ExecutionException, InterruptedException {
    while (true) {
      try {
        return response.get(1, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        if (!context.isCoordinator()) {
          response.completeExceptionally(new IOException("the shard's primary has changed"));
        } else if (!nodeId.equals(context.getNodeId()) && !context.isReplica(nodeId)) {
          response.completeExceptionally(new IOException("the node has stopped serving"));
        }
      }
    }
  }

  /** Sends {@code request} without waiting for the response. */
  CompletableFuture<byte[]> sendRequest(String nodeId, T request, Duration timeout) {
    return nodeId.equals(context.getNodeId())
        ? handleAsync(() -> request)
        : context.sendRequest(nodeId, serviceName, Json.toBytes(request), timeout);
  }

  private CompletableFuture<byte[]> handleAsync(Supplier<T> request) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            response.complete(handler.handleRequest(request.get()));
          } catch (SQLException | IOException | InterruptedException | RuntimeException e) {
            response.completeExceptionally(e);
          }
        });
    return response;
  }
}
