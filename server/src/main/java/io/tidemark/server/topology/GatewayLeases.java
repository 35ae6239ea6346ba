package io.tidemark.server.topology;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.client.internal.routing.TickClock;
import io.tidemark.protocol.json.Json;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The gateways that the home shard's leader has heard from in its term. The leases are not
 * replicated: a new leader gives each gateway of the topology a whole one. Not thread-safe.
 */
final class GatewayLeases {
  /** A gateway without a heartbeat for this long leaves the topology. */
  static final Duration LEASE_TIME = GatewayHeartbeat.INTERVAL.multipliedBy(5);

  /** A process with another description gets an id only after this silence of its holder. */
  private static final Duration TAKEOVER_TIME = GatewayHeartbeat.INTERVAL.multipliedBy(3);

  /** A longer pause of the leader counts as this long against the leases. */
  private static final Duration MAX_CLOCK_STEP = Duration.ofMillis(500);

  /** Half of the topology's limit; enough for 1,500 gateways of 16 shards. */
  private static final int MAX_TOTAL_BYTES = 384 << 10;

  private record Lease(RegisteredGateway gateway, boolean isLeaving, long renewalNs, int bytes) {}

  private final Map<String, Lease> leasesById = new TreeMap<>();
  private final TickClock clock;

  GatewayLeases(long nowNs) {
    clock = new TickClock(MAX_CLOCK_STEP.toNanos(), nowNs);
  }

  void recordHeartbeat(GatewayHeartbeat heartbeat) {
    RegisteredGateway gateway = heartbeat.gateway();
    Lease known = leasesById.get(gateway.id());
    Lease lease = createLease(gateway, heartbeat.isLeaving());
    int addedBytes = lease.bytes() - (known == null ? 0 : known.bytes());
    if ((known == null || supersedes(heartbeat, known))
        && (addedBytes <= 0 || sumBytes() + addedBytes <= MAX_TOTAL_BYTES)) {
      leasesById.put(gateway.id(), lease);
    }
  }

  /** Returns the gateways that should replace the topology's {@code listedGateways}, by id. */
  List<RegisteredGateway> listLiveGateways(List<RegisteredGateway> listedGateways, long nowNs) {
    clock.advanceTime(nowNs);
    Set<String> listedIds = new HashSet<>();
    for (RegisteredGateway gateway : listedGateways) {
      listedIds.add(gateway.id());
      leasesById.computeIfAbsent(gateway.id(), id -> createLease(gateway, false));
    }
    leasesById
        .values()
        .removeIf(
            lease -> isSilent(lease, LEASE_TIME) && !listedIds.contains(lease.gateway().id()));
    return leasesById.values().stream()
        .filter(lease -> !lease.isLeaving() && !isSilent(lease, LEASE_TIME))
        .map(Lease::gateway)
        .toList();
  }

  /**
   * Forwarded heartbeats can be reordered, and two processes can claim one id. Neither may make the
   * topology alternate.
   */
  private boolean supersedes(GatewayHeartbeat heartbeat, Lease known) {
    RegisteredGateway gateway = heartbeat.gateway();
    RegisteredGateway holder = known.gateway();
    if (gateway.instance() == holder.instance()) {
      return !known.isLeaving();
    }
    boolean isRestart =
        gateway.instance() > holder.instance()
            && gateway.address().equals(holder.address())
            && gateway.shards().equals(holder.shards())
            && Objects.equals(gateway.zone(), holder.zone());
    return !heartbeat.isLeaving()
        && (isRestart || known.isLeaving() || isSilent(known, TAKEOVER_TIME));
  }

  private boolean isSilent(Lease lease, Duration duration) {
    return clock.getTimeNs() - lease.renewalNs() >= duration.toNanos();
  }

  private Lease createLease(RegisteredGateway gateway, boolean isLeaving) {
    return new Lease(gateway, isLeaving, clock.getTimeNs(), Json.toBytes(gateway).length);
  }

  private int sumBytes() {
    return leasesById.values().stream().mapToInt(Lease::bytes).sum();
  }
}
