package io.tidemark.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.client.ClientConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeHttpTest {
  private static final Duration HEADER_TIMEOUT = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void timesOutWithoutHeaders(String scheme) throws IOException {
    try (ServerSocket server = openServer()) {
      assertThatIOException().isThrownBy(() -> openLines(scheme, server));
    }
  }

  @Test
  void waitsForTheBodyBeyondTheHeaderTimeout() throws Exception {
    try (ServerSocket server = openServer()) {
      var lines = new FutureTask<>(() -> openLines("http", server).toList());
      new Thread(lines).start();
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n".getBytes(UTF_8));
        Thread.sleep(HEADER_TIMEOUT.toMillis() * 5 / 4);
        socket.getOutputStream().write("line\n".getBytes(UTF_8));
        socket.shutdownOutput();

        assertThat(lines.get()).containsExactly("line");
      }
    }
  }

  private static ServerSocket openServer() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
  }

  private static Stream<String> openLines(String scheme, ServerSocket server) throws IOException {
    String address = "127.0.0.1:" + server.getLocalPort();
    var node = new ClientConfig.Node("node", address, scheme + "://" + address, address);
    var shards = List.of(new ClientConfig.Shard(0, List.of(node)));
    var config = new ClientConfig("key", null, null, null, shards, null);
    return new NodeHttp(config).openLines(node, "/", HEADER_TIMEOUT);
  }
}
