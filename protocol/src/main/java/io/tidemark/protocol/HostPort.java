package io.tidemark.protocol;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved TCP address. Immutable. */
public record HostPort(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("([\\w.-]+|\\[[0-9a-fA-F:.]+]):([0-9]{1,5})");

  public HostPort {
    checkPort(port);
  }

  /** Parses {@code host:port}, with an IPv6 literal in brackets. */
  public static HostPort parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected HOST:PORT, found '" + text + "'");
    }
    return new HostPort(
        matcher.group(1).replaceAll("[\\[\\]]", ""), Integer.parseInt(matcher.group(2)));
  }

  /** Returns whether {@code host} is {@code localhost} or a loopback literal. Uses no DNS. */
  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  /** Returns whether {@code host} is a literal that stands for all local addresses. */
  public static boolean isWildcard(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isAnyLocalAddress();
  }

  /** Throws {@link IllegalArgumentException} unless {@code port} is from 1 to 65535. */
  public static void checkPort(int port) {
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
