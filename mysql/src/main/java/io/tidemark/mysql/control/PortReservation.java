package io.tidemark.mysql.control;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive free loopback TCP ports below the ephemeral range, for temporary servers. A UDP
 * socket on the first port number of each block excludes other reservations, also in other
 * processes. Not thread-safe.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;
  private static final int BLOCK_SIZE = 20;

  private final List<DatagramSocket> locks = new ArrayList<>();
  private final int firstPort;

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Reserves at least {@code portCount} ports. */
  public static PortReservation reserve(int portCount) throws IOException {
    for (int port = FIRST_PORT; port + portCount <= END_PORT; port += BLOCK_SIZE) {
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
    throw new IOException(
        "no " + portCount + " consecutive free ports between " + FIRST_PORT + " and " + END_PORT);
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
