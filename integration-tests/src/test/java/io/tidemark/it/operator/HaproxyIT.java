package io.tidemark.it.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.support.Polling;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the generated HAProxy configuration against a mock name server. One HTTP server per address
 * stands for both MySQL and the health endpoint.
 */
@Tag("external-tools")
@Timeout(180)
class HaproxyIT {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final AtomicInteger failingCheckCount = new AtomicInteger();
  @TempDir private Path directory;
  private int proxyPort;
  private int serverPort;

  /** The last byte of the host's address in DNS, or 0 if DNS does not have the host. */
  private volatile int addressSuffix;

  @BeforeEach
  void startServers() throws IOException {
    proxyPort = TestPorts.reservePort();
    serverPort = TestPorts.reservePort();
    for (int suffix : List.of(1, 2, 3)) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress("127.0.0." + suffix, serverPort), 0);
      server.createContext(
          "/",
          exchange -> {
            boolean isFailing =
                exchange.getRequestURI().getPath().equals("/health/primary")
                    && failingCheckCount.getAndDecrement() > 0;
            exchange.sendResponseHeaders(isFailing ? 503 : 200, 2);
            exchange.getResponseBody().write(new byte[] {0, (byte) suffix});
            exchange.close();
          });
      server.start();
      resources.push(() -> server.stop(0));
    }
  }

  @AfterEach
  void stopServers() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void startsWithoutADnsRecordAndFollowsItsChanges() throws Exception {
    startHaproxy();

    waitUntilProxyReaches(1);
    for (int suffix : List.of(2, 3)) {
      addressSuffix = suffix;
      waitUntilProxyReaches(suffix);
    }
  }

  @Test
  void keepsConnectionsThroughTwoFailedChecks() throws Exception {
    startHaproxy();
    waitUntilProxyReaches(1);
    waitForSuccessfulChecks();

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort)) {
      assertThat(readAddressSuffix(socket)).isEqualTo(1);
      failingCheckCount.set(2);
      waitForSuccessfulChecks();

      assertThat(readAddressSuffix(socket)).isEqualTo(1);
    }
  }

  private void waitForSuccessfulChecks() throws Exception {
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, () -> failingCheckCount.get() < -3)).isTrue();
  }

  private void startHaproxy() throws Exception {
    DatagramSocket nameServer = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    resources.push(nameServer);
    new Thread(new FutureTask<>(() -> serveDnsQueries(nameServer))).start();
    Path clientFile =
        Files.writeString(
            directory.resolve("client.json"),
            """
        {"api_key": "unused", "shards": [{"shard": 0, "nodes": [{"id": "s0-a", "address": "localhost:1",
          "http_url": "http://localhost:%1$d", "mysql_address": "localhost:%1$d"}]}]}
        """
                .formatted(serverPort));
    String config =
        Launcher.runCommand(
                "haproxy-config", "--client-config", clientFile, "--base-port", proxyPort)
            .assertSuccess()
            .stdout();
    Path configFile =
        Files.writeString(
            directory.resolve("haproxy.cfg"),
            config.replace(
                "parse-resolv-conf", "nameserver mock 127.0.0.1:" + nameServer.getLocalPort()));
    Process haproxy =
        ChildProcesses.start(
            new ProcessBuilder(
                Launcher.findProgram("haproxy").toString(), "-q", "-f", configFile.toString()));
    resources.push(haproxy::destroyForcibly);
  }

  private Void serveDnsQueries(DatagramSocket socket) throws IOException {
    while (true) {
      DatagramPacket packet = new DatagramPacket(new byte[512], 512);
      socket.receive(packet);
      int suffix = addressSuffix;
      // The response keeps the query's id and question, and replaces its flags and record counts.
      ByteBuffer response = ByteBuffer.wrap(packet.getData()).position(2);
      response.put(
          HexFormat.of().parseHex(suffix == 0 ? "81830001000000000000" : "81800001000100000000"));
      response.position(response.position() + "localhost".length() + 6);
      if (suffix != 0) {
        // An A record for the question's name, with the address 127.0.0.SUFFIX.
        response.put(HexFormat.of().parseHex("c00c000100010000000100047f0000")).put((byte) suffix);
      }
      packet.setLength(response.position());
      socket.send(packet);
    }
  }

  private void waitUntilProxyReaches(int expectedSuffix) throws Exception {
    Polling.Condition isReached =
        () -> {
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort)) {
            return readAddressSuffix(socket) == expectedSuffix;
          } catch (IOException e) {
            return false;
          }
        };
    assertThat(Polling.waitUntil(Duration.ofSeconds(60), isReached))
        .as("HAProxy reaches 127.0.0.%d", expectedSuffix)
        .isTrue();
  }

  /** Returns -1 if the connection is closed. */
  private static int readAddressSuffix(Socket socket) throws IOException {
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    int value;
    do {
      value = socket.getInputStream().read();
    } while (value > 0);
    return socket.getInputStream().read();
  }
}
