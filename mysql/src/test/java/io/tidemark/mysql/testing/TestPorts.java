package io.tidemark.mysql.testing;

import io.tidemark.mysql.control.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Loopback ports that stay reserved until this JVM ends. Thread-safe. */
public final class TestPorts {
  private static final List<PortReservation> RESERVATIONS = new ArrayList<>();
  private static int nextPort;
  private static int remainingCount;

  private TestPorts() {}

  public static int reservePort() {
    return reserveRange(1);
  }

  /** Returns the first of {@code portCount} consecutive ports. */
  public static synchronized int reserveRange(int portCount) {
    if (portCount > remainingCount) {
      try {
        PortReservation reservation = PortReservation.reserve(portCount);
        RESERVATIONS.add(reservation);
        nextPort = reservation.getFirstPort();
        remainingCount = reservation.getPortCount();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    remainingCount -= portCount;
    nextPort += portCount;
    return nextPort - portCount;
  }
}
