package io.tidemark.server.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A voter's access to the observers of its shard. Only comparisons use it, so an observer affects
 * no commit, election or retention. Thread-safe; no method waits for the network.
 */
public interface ObserverLinks {
  /** Returns the ids of the observers in the topology. */
  List<String> listObserverIds();

  /** Returns the report of a listed observer, unless it is stale. */
  Optional<PeerStatus> findLiveObserver(String observerId);

  /** Like {@link Consensus#sendRequest}. */
  CompletableFuture<byte[]> sendRequest(
      String observerId, String serviceName, byte[] request, Duration timeout);
}
