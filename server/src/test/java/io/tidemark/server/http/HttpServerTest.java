package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.binary.ListenerSettings;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.read.ReadService;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.watermark.ServingState;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The listener's protocol handling and limits, over real sockets. */
@Timeout(60)
class HttpServerTest {
  private static final HttpSettings SETTINGS =
      new HttpSettings(1, 4, 100, 200, Duration.ofMinutes(5));
  private static final String FIRST_KEY = "Authorization: Bearer first\r\n";
  private static final String SECOND_KEY = "Authorization: bearer second\r\n";
  private static final String CLOSE = "Connection: close\r\n";

  private final ApiKeys apiKeys = new ApiKeys(Credentials.generate());
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicLong streamedBytes = new AtomicLong();
  private final Semaphore closedStreams = new Semaphore(0);
  private final ServingState state = new ServingState();
  private HttpServer server;
  private int port;

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    startServer(SETTINGS);
    assertThat(
            exchangeText(
                formatPost(FIRST_KEY, "one")
                    + formatPost("", "refused")
                    + formatPost(FIRST_KEY + CLOSE, "two")))
        .containsSubsequence("200 OK", "one", "401 Unauthorized", "200 OK", "two");
  }

  @Test
  void refusesInvalidRequestsWithAnErrorObject() throws IOException {
    startServer(SETTINGS);
    Map<String, String> statusByRequest =
        Map.of(
            formatGet("/absent", CLOSE),
            "404",
            formatGet("/echo", CLOSE),
            "405",
            formatGet("/%zz", CLOSE),
            "400",
            formatGet("/v1/events?from=%zz", FIRST_KEY + CLOSE),
            "400",
            formatGet("/v1/events", FIRST_KEY + CLOSE),
            "503",
            formatGet("/metrics", "Authorization: Bearer wrong\r\n" + CLOSE),
            "401",
            formatPost(FIRST_KEY + CLOSE, "x".repeat(1 << 22)),
            "413",
            "POST /echo HTTP/1.1\r\n"
                + FIRST_KEY
                + CLOSE
                + "Transfer-Encoding: chunked\r\n\r\n"
                + "5\r\nchunk\r\n".repeat(21)
                + "0\r\n\r\n",
            "413",
            "POST /echo HTTP/1.1\r\n" + FIRST_KEY + "Transfer-Encoding: chunked\r\n\r\nxyz\r\n",
            "400",
            "not http\r\n\r\n",
            "400");
    for (Map.Entry<String, String> entry : statusByRequest.entrySet()) {
      assertThat(exchangeText(entry.getKey()))
          .startsWith("HTTP/1.1 " + entry.getValue())
          .contains("{\"error\":{\"code\":");
    }
  }

  @Test
  void failsTheHealthCheckAsSoonAsMysqlEnds() throws IOException {
    startServer(SETTINGS);
    for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA)) {
      String request = formatGet("/health/" + role, CLOSE);
      state.update(role, true);
      state.setMysqlCheck(() -> true);
      assertThat(exchangeText(request)).startsWith("HTTP/1.1 200");
      state.setMysqlCheck(() -> false);
      assertThat(exchangeText(request)).startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void servesOnlyMetricsToAKnownKeyWhileTheShardHasNoLeader() throws IOException {
    startServer(SETTINGS);
    apiKeys.setCurrentCondition(() -> false);
    assertThat(exchangeText(formatGet("/metrics", FIRST_KEY + CLOSE))).startsWith("HTTP/1.1 200");
    assertThat(exchangeText(formatPost(FIRST_KEY + CLOSE, "one"))).startsWith("HTTP/1.1 503");
    apiKeys.setServiceKeys(List.of());
    assertThat(exchangeText(formatGet("/metrics", FIRST_KEY + CLOSE))).startsWith("HTTP/1.1 503");
  }

  @Test
  void sendsContinueOnlyForAnAcceptedRequest() throws IOException {
    startServer(SETTINGS);
    String head = "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n" + CLOSE;
    assertThat(readStatus(sendText(head + "\r\n"))).isEqualTo(401);
    Socket socket = sendText(head + FIRST_KEY + "\r\n");
    assertThat(readStatus(socket)).isEqualTo(100);
    socket.getOutputStream().write("ok".getBytes(UTF_8));
    assertThat(readRemaining(socket)).contains("200 OK").endsWith("ok");
  }

  @Test
  void closesAConnectionWhoseRequestNeverEnds() throws IOException {
    startServer(new HttpSettings(1, 4, 100, 200, Duration.ofMillis(100)));
    assertThat(exchangeText("GET /metrics HTTP/1.1\r\nHost: ")).isEmpty();
  }

  @Test
  void leavesCapacityForOtherKeys() throws IOException {
    startServer(SETTINGS);
    assertThat(readStatus(sendText(formatGet("/stream", FIRST_KEY)))).isEqualTo(200);
    assertThat(readStatus(sendText(formatGet("/stream", FIRST_KEY)))).isEqualTo(200);
    Socket idleSocket = sendText(formatGet("/stream", FIRST_KEY));
    assertThat(readStatus(idleSocket)).isEqualTo(429);
    assertThat(readStatus(sendText(formatGet("/stream", FIRST_KEY)))).isEqualTo(429);

    assertThat(exchangeText(formatPost(SECOND_KEY + CLOSE, "served"))).endsWith("served");
    assertThat(readRemaining(idleSocket)).contains("OVERLOADED");
  }

  @Test
  void closesARefusedConnectionBeforeAnOlderOneOfAnotherKey() throws IOException {
    startServer(SETTINGS);
    Socket olderSocket = sendText(formatPost(SECOND_KEY, "one"));
    assertThat(readStatus(olderSocket)).isEqualTo(200);
    for (int expectedStatus : List.of(200, 200, 429, 429)) {
      assertThat(readStatus(sendText(formatGet("/stream", FIRST_KEY)))).isEqualTo(expectedStatus);
    }

    olderSocket.getOutputStream().write(formatPost(SECOND_KEY + CLOSE, "two").getBytes(UTF_8));

    assertThat(readRemaining(olderSocket)).endsWith("two");
  }

  @Test
  void servesAClientAfterSilentConnectionsHaveFilledTheLimit() throws IOException {
    startServer(SETTINGS);
    for (int count = 0; count < 3 * SETTINGS.maxConnections(); count++) {
      sendText("");
    }

    assertThat(exchangeText(formatPost(SECOND_KEY + CLOSE, "served"))).endsWith("served");
    assertThat(readRemaining(sockets.get(0))).isEmpty();
  }

  @Test
  void servesAnotherKeyBeforeTheBacklogOfAGreedyKey() throws Exception {
    startServer(new HttpSettings(1, 1000, 100, 200, Duration.ofMinutes(5)));
    BlockingQueue<String> servedKeys = new LinkedBlockingQueue<>();
    server
        .getRouter()
        .addRoute(
            HttpMethod.GET,
            "/expensive",
            Access.API_KEY,
            request -> {
              servedKeys.add(request.getPrincipal().getName());
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
              return ApiResponse.ofJson("done").toFuture();
            });
    for (int count = 0; count < 300; count++) {
      sendText(formatGet("/expensive", FIRST_KEY).repeat(2));
    }

    assertThat(exchangeText(formatGet("/expensive", SECOND_KEY + CLOSE))).contains("done");

    assertThat(List.copyOf(servedKeys).indexOf("second")).isBetween(0, 150);
  }

  @Test
  void stopsProducingForAClientThatDoesNotReadAndClosesItOnRevocation() throws Exception {
    startServer(SETTINGS);
    assertThat(readStatus(sendText(formatGet("/stream", FIRST_KEY)))).isEqualTo(200);
    long previousBytes;
    do {
      previousBytes = streamedBytes.get();
      assertThat(previousBytes).isLessThan(64 << 20);
      exchangeText(formatPost(SECOND_KEY + CLOSE, "served"));
    } while (streamedBytes.get() != previousBytes);

    apiKeys.setServiceKeys(List.of());
    assertThat(closedStreams.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void closesTheStreamOfAClientThatDisconnects() throws Exception {
    startServer(SETTINGS);
    try (Socket socket = sendText(formatGet("/stream", FIRST_KEY))) {
      assertThat(socket.getInputStream().readNBytes(20 << 20).length).isEqualTo(20 << 20);
    }
    assertThat(closedStreams.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void unexpectedFailureOfAReadIsRetryable() throws IOException {
    startServer(new HttpSettings(1, 4, 1_000, 2_000, Duration.ofMinutes(5)));
    state.update(NodeRole.REPLICA, true);
    String body =
        "{\"token\": \"%s\", \"table\": \"s.t\", \"keys\": []}".formatted(Token.endOf(1, 0, 1));

    assertThat(exchangeText(formatPost(FIRST_KEY + CLOSE, body).replace("/echo", "/v1/read")))
        .contains("503", "UNAVAILABLE", "IllegalStateException");
  }

  private void startServer(HttpSettings settings) throws IOException {
    Ports ports = Ports.startingAt(TestPorts.reserveRange(5));
    port = ports.http();
    var self = new NodeSpec("s0-a", 0, "127.0.0.1", "127.0.0.1", ports, Path.of("data"), Map.of());
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var events =
        new EventSource() {
          @Override
          public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
            throw new AssertionError("a recovering node opened a subscription");
          }

          @Override
          public void addListener(Runnable listener) {}

          @Override
          public void removeListener(Runnable listener) {}
        };
    var shard = new ClientConfig.Shard(0, List.of(self.toClientNode(false)));
    var clientConfig = new ClientConfig("key", null, null, null, List.of(shard), List.of());
    apiKeys.setServiceKeys(List.of(createKey("first"), createKey("second")));
    server =
        new HttpServer(
            new HttpBackend(
                apiKeys,
                state,
                new LocalShards.OfNode(self, events, createFailingReads()),
                () -> clientConfig,
                new MemoryBudget(registry),
                new PacingController(
                    ListenerSettings.DEFAULTS.toPacingSettings(), System::nanoTime, registry),
                AdmissionController.start(AdmissionController.QuorumState.NONE, registry),
                registry),
            settings);
    server.addOperatorRoutes(null);
    HttpRouter router = server.getRouter();
    router.addRoute(
        HttpMethod.POST,
        "/echo",
        Access.API_KEY,
        request ->
            CompletableFuture.supplyAsync(
                () -> ApiResponse.of("text/plain", request.getBody()),
                CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS)));
    router.addRoute(
        HttpMethod.GET,
        "/stream",
        Access.API_KEY,
        request ->
            new ApiResponse.Streaming("text/plain", unused -> new EndlessStream()).toFuture());
    server.start(new HostPort(self.bindHost(), self.ports().http()), null);
  }

  private static ApiKeyRecord createKey(String key) {
    return new ApiKeyRecord(key, ApiKeys.hashKey(key), List.of("*"));
  }

  private static String formatGet(String path, String headers) {
    return "GET " + path + " HTTP/1.1\r\n" + headers + "\r\n";
  }

  private static String formatPost(String headers, String body) {
    return "POST /echo HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(headers, body.length(), body);
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", port);
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private String exchangeText(String text) throws IOException {
    return readRemaining(sendText(text));
  }

  private static String readRemaining(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private static int readStatus(Socket socket) throws IOException {
    String prefix = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return Integer.parseInt(prefix.substring("HTTP/1.1 ".length()));
  }

  private final class EndlessStream implements ResponseStream {
    private final byte[] data = new byte[1 << 20];

    @Override
    public boolean isStarted() {
      return true;
    }

    @Override
    public boolean writeAvailable(StreamOutput output) {
      output.writeShared(data, 0, data.length);
      streamedBytes.addAndGet(data.length);
      return true;
    }

    @Override
    public void writeError(StreamOutput output, TidemarkException error) {
      output.write('!');
    }

    @Override
    public void close() {
      closedStreams.release();
    }
  }

  private static ReadService createFailingReads() {
    return (ReadService)
        Proxy.newProxyInstance(
            ReadService.class.getClassLoader(),
            new Class<?>[] {ReadService.class},
            (proxy, method, arguments) -> {
              throw new IllegalStateException("injected failure of " + method.getName());
            });
  }
}
