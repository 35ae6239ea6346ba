package io.tidemark.mysql.control;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive free loopback TCP ports below the ephemeral range, for temporary servers. A UDP
 * socket on the first port number of each block excludes other reservations, also in other
 * processes. Not thread-safe.
 */
public final class PortReservation implements AutoCloseable {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int MIN_END_PORT = 14_000;
  private static final int MAX_END_PORT = 32_000;
  private static final int RANGE_SIZE = 12_000;
  private static final int BLOCK_SIZE = 20;

  private final List<DatagramSocket> locks = new ArrayList<>();
  private final int firstPort;

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Reserves at least {@code portCount} ports. */
  public static PortReservation reserve(int portCount) throws IOException {
    // An outgoing connection could take an ephemeral port while its server restarts.
    int firstEphemeralPort =
        Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).split("\\s", 2)[0]);
    int endPort = Math.max(MIN_END_PORT, Math.min(MAX_END_PORT, firstEphemeralPort));
    for (int port = endPort - RANGE_SIZE; port + portCount <= endPort; port += BLOCK_SIZE) {
      PortReservation reservation = new PortReservation(port);
      try {
        while (reservation.getPortCount() < portCount) {
          reservation.addBlock();
        }
        return reservation;
      } catch (BindException e) {
        reservation.close();
      }
    }
    throw new IOException("no " + portCount + " consecutive free ports below " + endPort);
  }

  private void addBlock() throws IOException {
    int blockPort = firstPort + getPortCount();
    locks.add(new DatagramSocket(blockPort, InetAddress.getLoopbackAddress()));
    for (int port = blockPort; port < blockPort + BLOCK_SIZE; port++) {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    }
  }

  public int getFirstPort() {
    return firstPort;
  }

  public int getPortCount() {
    return locks.size() * BLOCK_SIZE;
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }
}
