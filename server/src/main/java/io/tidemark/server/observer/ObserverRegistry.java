package io.tidemark.server.observer;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.ObserverLinks;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.raft.RaftConsensus;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A voter's side of the exchanges with its shard's observers. The observers start each exchange of
 * reports, so an absent one costs nothing. Thread-safe.
 */
public final class ObserverRegistry implements ObserverLinks {
  private final Supplier<NodeConfig> configs;
  private final MemberClient client;
  private final Map<String, MemberReport.Received> reportsById = new ConcurrentHashMap<>();

  /** The suppliers give the current configuration. */
  public ObserverRegistry(Supplier<NodeConfig> configs, Supplier<ClientConfig> clientConfigs) {
    this.configs = configs;
    client = new MemberClient(configs, clientConfigs);
  }

  /** Serves the observers from now on. */
  public void addTo(HttpRouter router, RaftConsensus consensus, Watermarks watermarks) {
    client.addServiceRoute(
        router, senderId -> listObserverIds().contains(senderId), consensus.getServices());
    router.addRoute(
        HttpMethod.POST,
        MemberReport.PATH,
        HttpRouter.Access.ADMIN_KEY,
        request -> {
          recordReport(MemberClient.parseBody(request, MemberReport.class));
          return ApiResponse.ofJson(
                  MemberReport.create(
                      configs.get().self(),
                      consensus,
                      consensus.getCommittedEntries(),
                      watermarks,
                      0))
              .toFuture();
        });
  }

  @Override
  public List<String> listObserverIds() {
    return configs.get().getShardSpec().observers().stream().map(NodeSpec::id).toList();
  }

  @Override
  public Optional<PeerStatus> findLiveObserver(String observerId) {
    return Optional.ofNullable(reportsById.get(observerId))
        .filter(received -> isListed(received.report()))
        .map(received -> received.toPeerStatus(System.nanoTime()))
        .filter(status -> !status.isStale());
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String observerId, String serviceName, byte[] request, Duration timeout) {
    return client.sendRequest(observerId, serviceName, request, timeout);
  }

  /**
   * Nobody compares an observer that the topology lacks, so it must not go on following the log.
   */
  private void recordReport(MemberReport report) {
    if (report.state() == null || !isListed(report)) {
      throw ApiRequest.createInvalidError(
          "the topology has no observer %s at %s in shard %d"
              .formatted(report.nodeId(), report.address(), configs.get().self().shard()));
    }
    reportsById.keySet().retainAll(listObserverIds());
    reportsById.put(
        report.nodeId(),
        new MemberReport.Received(report, System.nanoTime(), report.roundTripMicros()));
  }

  private boolean isListed(MemberReport report) {
    return configs.get().getShardSpec().observers().stream()
        .anyMatch(
            node ->
                node.id().equals(report.nodeId())
                    && node.getBinaryAddress().toString().equals(report.address()));
  }
}
