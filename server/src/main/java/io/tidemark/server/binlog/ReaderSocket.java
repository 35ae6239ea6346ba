package io.tidemark.server.binlog;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection that tells when its login or a write has taken too long. A blocking socket
 * has no timeout for either, so another thread must close it. TLS on top of it is covered too.
 * Thread-safe, with one writer at a time.
 */
final class ReaderSocket extends Socket {
  /** The defaults of MySQL's {@code connect_timeout} and {@code net_write_timeout}. */
  static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);

  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  /** The write timeout applies to each part of this size, so a slow reader gets a large row. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  /** Accepts {@link ReaderSocket}s. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

    @Override
    public ReaderSocket accept() throws IOException {
      var socket = new ReaderSocket();
      implAccept(socket);
      socket.loginStartNs = System.nanoTime();
      return socket;
    }
  }

  private volatile @Nullable Long loginStartNs;
  private volatile @Nullable Long writeStartNs;

  private ReaderSocket() {}

  void completeLogin() {
    loginStartNs = null;
  }

  /** Returns the timeout that has expired at {@code nowNs}, or null. */
  @Nullable String findExpiry(long nowNs) {
    if (hasExpired(loginStartNs, LOGIN_TIMEOUT, nowNs)) {
      return "the login took over " + LOGIN_TIMEOUT.toSeconds() + " s";
    }
    return hasExpired(writeStartNs, WRITE_TIMEOUT, nowNs)
        ? "a write took over " + WRITE_TIMEOUT.toSeconds() + " s"
        : null;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
          for (int writtenBytes = 0; writtenBytes < length; ) {
            int partBytes = Math.min(MAX_WRITE_BYTES, length - writtenBytes);
            writeStartNs = System.nanoTime();
            out.write(bytes, offset + writtenBytes, partBytes);
            writtenBytes += partBytes;
          }
        } finally {
          writeStartNs = null;
        }
      }
    };
  }

  private static boolean hasExpired(@Nullable Long startNs, Duration timeout, long nowNs) {
    return startNs != null && nowNs - startNs > timeout.toNanos();
  }
}
