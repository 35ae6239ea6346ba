package io.tidemark.client.internal.transport;

import io.tidemark.protocol.HostPort;

/** Parses the addresses of a client's configuration. Thread-safe. */
public final class Addresses {
  private Addresses() {}

  /** Parses {@code host:port}, or throws an IllegalArgumentException that names {@code field}. */
  public static HostPort parseAddress(String address, String field) {
    try {
      return HostPort.parse(address);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(field + " '" + address + "' is not host:port", e);
    }
  }
}
