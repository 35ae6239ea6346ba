package io.tidemark.testkit.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Partitions nodes on one machine, with one proxy for each ordered pair. Thread-safe. */
public final class ProxyNetwork implements AutoCloseable {
  private record Link(String sourceId, String targetId) {}

  private final Map<Link, TcpProxy> proxies = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();

  /** Lets node {@code sourceId} reach {@code targetAddress} through the loopback {@code port}. */
  public synchronized void addLink(
      String sourceId, String targetId, int port, InetSocketAddress targetAddress) {
    try {
      proxies.put(new Link(sourceId, targetId), new TcpProxy(port, targetAddress));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    for (Map.Entry<Link, TcpProxy> entry : proxies.entrySet()) {
      if (blockedLinks.contains(entry.getKey())) {
        entry.getValue().closeConnections();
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
    for (TcpProxy proxy : proxies.values()) {
      proxy.close();
    }
  }

  private void updateProxies() {
    proxies.forEach(
        (link, proxy) ->
            proxy.setBlocked(
                blockedLinks.contains(link),
                blockedLinks.contains(
                    new Link(/* sourceId= */ link.targetId(), /* targetId= */ link.sourceId()))));
  }
}
