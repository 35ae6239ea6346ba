package io.tidemark.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.protocol.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/** Sends authenticated HTTP requests to one chosen node of a cluster. Thread-safe. */
public final class NodeHttp {
  private final SSLContext sslContext;
  private final HttpClient http;
  private final String apiKey;

  /** Creates a client with the API key and the certificate authority of {@code config}. */
  public NodeHttp(ClientConfig config) {
    sslContext = ClientTls.createSslContext(config);
    http =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(sslContext).build();
    apiKey = config.apiKey();
  }

  /** Sends a GET request. {@code timeout} limits the wait for the response's headers. */
  public <T> HttpResponse<T> sendGet(
      ClientConfig.Node node, String path, Duration timeout, HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    return http.send(createRequest(node, path, timeout).build(), handler);
  }

  /**
   * Sends a GET request and returns the lines of its response or error. Only the wait for the
   * headers has a timeout, so that a reconnection cannot hide a stalled body. The caller's thread
   * reads the socket. {@link HttpClient} passes every 16 KiB through several threads in lock-step,
   * which is too slow to drain a backlog on saturated cores; see
   * journal/decisions/answer-checking.md.
   */
  public Stream<String> openLines(ClientConfig.Node node, String path, Duration headerTimeout)
      throws IOException {
    var connection = (HttpURLConnection) URI.create(node.httpUrl() + path).toURL().openConnection();
    if (connection instanceof HttpsURLConnection tlsConnection) {
      tlsConnection.setSSLSocketFactory(sslContext.getSocketFactory());
    }
    connection.setRequestProperty("Authorization", "Bearer " + apiKey);
    InputStream body =
        readStatusCode(connection, headerTimeout) == HttpURLConnection.HTTP_OK
            ? connection.getInputStream()
            : connection.getErrorStream();
    return new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))
        .lines()
        .onClose(connection::disconnect);
  }

  /** The connection's own read timeout would apply to the body too, so a timer disconnects it. */
  private static int readStatusCode(HttpURLConnection connection, Duration timeout)
      throws IOException {
    connection.setConnectTimeout(Math.toIntExact(timeout.toMillis()));
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    timer
        .completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .thenRunAsync(connection::disconnect);
    try {
      // After a failure of an implicit connect, getResponseCode would connect again.
      connection.connect();
      return connection.getResponseCode();
    } catch (RuntimeException e) {
      // The JDK can throw a NullPointerException if the timer disconnects it between two steps.
      if (timer.isDone()) {
        throw new IOException("no response within the timeout of " + timeout.toMillis() + " ms", e);
      }
      throw e;
    } finally {
      timer.cancel(false);
    }
  }

  /** Posts {@code body} as JSON and returns the response's body, which may be an error object. */
  public JsonNode postJson(
      ClientConfig.Node node, String path, Duration timeout, Map<String, ?> body)
      throws IOException, InterruptedException {
    HttpRequest request =
        createRequest(node, path, timeout)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)))
            .build();
    return Json.MAPPER.readTree(http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body());
  }

  private HttpRequest.Builder createRequest(ClientConfig.Node node, String path, Duration timeout) {
    return HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
        .header("Authorization", "Bearer " + apiKey)
        .timeout(timeout);
  }
}
