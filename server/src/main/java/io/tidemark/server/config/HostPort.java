package io.tidemark.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;

/** An unresolved TCP address. Immutable. */
public record HostPort(String host, int port) {
  public HostPort {
    checkPort(port);
  }

  /** Parses {@code host:port}, with an IPv6 literal in brackets. */
  public static HostPort parse(String text) {
    URI uri = URI.create("tcp://" + text);
    if (uri.getHost() == null || !text.equals(uri.getHost() + ":" + uri.getPort())) {
      throw new IllegalArgumentException("expected HOST:PORT, found '" + text + "'");
    }
    return new HostPort(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
  }

  /** Returns whether {@code host} is {@code localhost} or a loopback literal. Uses no DNS. */
  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  static void checkPort(int port) {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port " + port + " is outside 1 to 65535");
    }
  }

  /** Resolves the host, which can block on DNS. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return NetUtil.toSocketAddressString(host, port);
  }
}
