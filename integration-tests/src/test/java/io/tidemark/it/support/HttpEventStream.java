package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** An open response of {@code GET /v1/events}. Not thread-safe. */
public final class HttpEventStream implements AutoCloseable {
  /** A reader would block for more than the arrived chunks if any bytes counted as available. */
  private static final class ChunkedGzipStream extends GZIPInputStream {
    ChunkedGzipStream(InputStream input) throws IOException {
      super(input);
    }

    @Override
    public int available() {
      return 0;
    }
  }

  private final BufferedReader reader;

  /** Sends {@code request} and fails the test unless the status is 200. */
  public HttpEventStream(TestCluster cluster, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        cluster.getHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    boolean isGzip = response.headers().allValues("content-encoding").contains("gzip");
    InputStream body = isGzip ? new ChunkedGzipStream(response.body()) : response.body();
    reader = new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8));
    if (response.statusCode() != 200) {
      throw new AssertionError("status " + response.statusCode() + ": " + reader.readLine());
    }
  }

  public static HttpEventStream open(TestCluster cluster, String nodeId, String query)
      throws IOException, InterruptedException {
    return new HttpEventStream(cluster, cluster.newHttpRequest(nodeId, "/v1/events?" + query));
  }

  /** Returns the first event of {@code query}, and reconnects after retryable errors. */
  public static String readFirstEventLine(TestCluster cluster, String nodeId, String query)
      throws IOException, InterruptedException {
    HttpRequest request = cluster.newHttpRequest(nodeId, "/v1/events?" + query).build();
    while (true) {
      try (Stream<String> lines =
          cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
        String line =
            lines.filter(text -> !text.contains("\"op\":\"heartbeat\"")).findFirst().orElseThrow();
        if (!line.startsWith("{\"error\"")) {
          return line;
        }
        assertThat(line).contains("\"retryable\":true");
      }
    }
  }

  /** Returns the next line, or null at the end of the response. */
  public String readLine() throws IOException {
    return reader.readLine();
  }

  /** Returns the next event or heartbeat, and fails the test on an error object. */
  public JsonNode readObject() throws IOException {
    JsonNode object = Json.MAPPER.readTree(readLine());
    assertThat(object.get("error")).isNull();
    return object;
  }

  /** Returns the next event that is not a heartbeat. */
  public JsonNode readEvent() throws IOException {
    JsonNode object = readObject();
    while (object.get("op").asText().equals("heartbeat")) {
      object = readObject();
    }
    return object;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
