package io.tidemark.server.gateway;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.delivery.UpstreamReader;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;

/**
 * Opens one shard's upstream subscriptions for events that the gateway does not hold. Thread-safe.
 *
 * @param limit counts those of all shards by API key
 */
record Relays(
    int shard, TidemarkClient client, KeyClients keyClients, FairLimit limit, MemoryBudget memory) {
  /** The flow control window of each upstream subscription. */
  static final int BUFFER_BYTES = 512 << 10;

  /** Returns a reader, after whose end the caller calls {@link #releasePermit}. */
  UpstreamReader openReader(StreamRequest request, Runnable onReadable) {
    var builder =
        io.tidemark.client.SubscriptionRequest.builder()
            .keysOnly(request.format().isKeysOnly())
            .quotaKeyName(request.quotaKeyName())
            .bufferBytes(BUFFER_BYTES);
    if (request.selection() == null) {
      request.tables().forEach(builder::table);
    } else {
      builder.select(request.selection());
    }
    var upstreamRequest = builder.build();
    Principal principal = request.principal();
    TidemarkClient source = principal.hasColumnLists() ? keyClients.getClient(principal) : client;
    if (!limit.tryAcquire(request.principal(), 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "API key '%s' has too many replays and snapshots on this gateway"
              .formatted(request.principal()));
    }
    return new UpstreamReader(
        request.from(),
        from -> source.subscribe(upstreamRequest.restrictToShard(shard, from)),
        memory,
        onReadable);
  }

  void releasePermit(Principal principal) {
    limit.release(principal, 1);
  }
}
