package io.tidemark.it.injection;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Partitions processes on one machine, with a proxy for each source and target port. Thread-safe.
 */
public final class ProxyNetwork implements AutoCloseable {
  private record Link(String sourceId, String targetId) {}

  private final Map<TcpProxy, Link> linksByProxy = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();

  /** Lets {@code sourceId} reach {@code targetAddress} through the loopback {@code port}. */
  public synchronized void addLink(
      String sourceId, String targetId, int port, InetSocketAddress targetAddress) {
    try {
      linksByProxy.put(new TcpProxy(port, targetAddress), new Link(sourceId, targetId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Delays both directions of the connections that {@code sourceId} opens to {@code targetId}. */
  public synchronized void setRoundTrip(String sourceId, String targetId, Duration roundTrip) {
    linksByProxy.forEach(
        (proxy, link) -> {
          if (link.equals(new Link(sourceId, targetId))) {
            proxy.setDelays(roundTrip.dividedBy(2), roundTrip.dividedBy(2));
          }
        });
  }

  /** Blocks every byte from {@code sourceId} to {@code targetId}, whichever of them connected. */
  public synchronized void blockOneWay(String sourceId, String targetId) {
    blockedLinks.add(new Link(sourceId, targetId));
    updateProxies();
  }

  /** Blocks both directions between {@code nodeId} and each of {@code otherIds}. */
  public synchronized void partitionNode(String nodeId, List<String> otherIds) {
    for (String otherId : otherIds) {
      blockOneWay(nodeId, otherId);
      blockOneWay(otherId, nodeId);
    }
  }

  /** Closes the connections of blocked links, so that their pending bytes are never delivered. */
  public synchronized void discardBlockedBytes() throws IOException {
    for (Map.Entry<TcpProxy, Link> entry : linksByProxy.entrySet()) {
      if (blockedLinks.contains(entry.getValue())) {
        entry.getKey().closeConnections();
      }
    }
  }

  /** Unblocks both directions between two nodes. */
  public synchronized void healLink(String firstId, String secondId) {
    blockedLinks.removeAll(Set.of(new Link(firstId, secondId), new Link(secondId, firstId)));
    updateProxies();
  }

  /** Unblocks every link. */
  public synchronized void healAll() {
    blockedLinks.clear();
    updateProxies();
  }

  @Override
  public synchronized void close() throws IOException {
    for (TcpProxy proxy : linksByProxy.keySet()) {
      proxy.close();
    }
  }

  private void updateProxies() {
    linksByProxy.forEach(
        (proxy, link) ->
            proxy.setBlocked(
                blockedLinks.contains(link),
                blockedLinks.contains(
                    new Link(/* sourceId= */ link.targetId(), /* targetId= */ link.sourceId()))));
  }
}
