package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;

/** Finds out which TCP ports of this machine are free. Thread-safe. */
final class LocalPorts {

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private LocalPorts() {}

  static void checkAvailable(NodeSpec node) {
    Optional<Integer> usedPort = findUsedPort(node);
    if (usedPort.isPresent()) {
      throw new CommandException(
          "port "
              + usedPort.get()
              + " of node "
              + node.id()
              + " is in use; stop the program that listens on it, or give a new cluster another --base-port");
    }
  }

  /** Calls {@link #checkAvailable} after the MySQL server of a killed node has had time to end. */
  static void waitUntilAvailable(NodeSpec node) throws IOException, InterruptedException {
    if (!Polling.waitUntil(RELEASE_TIMEOUT, () -> findUsedPort(node).isEmpty())) {
      checkAvailable(node);
    }
  }

  static Optional<Integer> findUsedPort(NodeSpec node) {
    return node.ports().toList().stream()
        .filter(port -> !isFree(node.bindHost(), port))
        .findFirst();
  }

  private static boolean isFree(String host, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(host, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
