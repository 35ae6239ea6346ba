package io.tidemark.server.config;

import io.tidemark.protocol.HostPort;
import java.util.List;

/**
 * The TCP ports of one node. Immutable.
 *
 * @param mysql the supervised MySQL server
 * @param http the HTTP API and the console
 * @param binary the Java client's protocol
 * @param raft traffic between the nodes of a shard
 * @param feed the loopback listener from which the local MySQL server replicates
 */
public record Ports(int mysql, int http, int binary, int raft, int feed) {
  public static final Ports DEFAULTS = new Ports(3306, 7101, 7102, 7103, 7104);

  public Ports {
    List.of(mysql, http, binary, raft, feed).forEach(HostPort::checkPort);
  }

  /** Returns five consecutive ports. */
  public static Ports startingAt(int firstPort) {
    return new Ports(firstPort, firstPort + 1, firstPort + 2, firstPort + 3, firstPort + 4);
  }

  public List<Integer> toList() {
    return List.of(mysql, http, binary, raft, feed);
  }
}
