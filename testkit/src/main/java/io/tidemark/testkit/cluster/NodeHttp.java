package io.tidemark.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;

/** Sends authenticated HTTP requests to one chosen node of a cluster. Thread-safe. */
public final class NodeHttp {
  private final HttpClient http;
  private final String apiKey;

  /** Creates a client with the API key and the certificate authority of {@code config}. */
  public NodeHttp(ClientConfig config) {
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(ClientTls.createSslContext(config))
            .build();
    apiKey = config.apiKey();
  }

  /** Sends a GET request. {@code timeout} limits the wait for the response's headers. */
  public <T> HttpResponse<T> sendGet(
      ClientConfig.Node node, String path, Duration timeout, HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    return http.send(createRequest(node, path, timeout).build(), handler);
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
