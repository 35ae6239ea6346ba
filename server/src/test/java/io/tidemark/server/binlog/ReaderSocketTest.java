package io.tidemark.server.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReaderSocketTest {
  private Socket client;
  private ReaderSocket accepted;
  private long beforeAcceptNs;

  @BeforeEach
  void connectSockets() throws IOException {
    try (var listener = new ReaderSocket.Listener()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      client = new Socket();
      client.setReceiveBufferSize(64 << 10);
      client.connect(listener.getLocalSocketAddress());
      beforeAcceptNs = System.nanoTime();
      accepted = listener.accept();
      accepted.setSendBufferSize(64 << 10);
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    accepted.close();
  }

  @Test
  void loginExpiresUnlessItCompletes() {
    assertThat(accepted.findExpiry(beforeAcceptNs + ReaderSocket.LOGIN_TIMEOUT.toNanos())).isNull();
    assertThat(findExpiryInAnHour()).contains("login");

    accepted.completeLogin();

    assertThat(findExpiryInAnHour()).isNull();
  }

  @Test
  void writeExpiresOnlyWhileItIsBlocked() throws Exception {
    accepted.completeLogin();
    byte[] bytes = new byte[4_000_001];
    new Random(1).nextBytes(bytes);
    FutureTask<Void> write =
        new FutureTask<>(
            () -> {
              accepted.getOutputStream().write(bytes);
              return null;
            });
    new Thread(write).start();
    while (client.getInputStream().available() == 0) {
      Thread.sleep(10);
    }

    assertThat(findExpiryInAnHour()).contains("write");

    assertThat(client.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
    write.get();
    assertThat(findExpiryInAnHour()).isNull();
  }

  private String findExpiryInAnHour() {
    return accepted.findExpiry(System.nanoTime() + TimeUnit.HOURS.toNanos(1));
  }
}
