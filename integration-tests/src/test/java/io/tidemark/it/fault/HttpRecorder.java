package io.tidemark.it.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.fault.FeatureHistory.Change;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.cluster.NodeHttp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Records what chosen servers answer over HTTP, whatever their health. Unlike the Java client, it
 * neither avoids a faulty server nor drops duplicates.
 */
final class HttpRecorder {
  private static final long STREAM_NS = TimeUnit.SECONDS.toNanos(2);
  private static final Duration HEADER_TIMEOUT = Duration.ofSeconds(1);

  /** Short, so that a paused primary resumes with requests from after its successor's commits. */
  private static final Duration TOKEN_TIMEOUT = Duration.ofMillis(500);

  private final String name;
  private final NodeHttp http;
  private final FeatureView view;
  private final FeatureHistory history;
  private final Queue<FeatureHistory.Event> events;
  private volatile Token resumeToken;

  HttpRecorder(ClientConfig config, FeatureView view, FeatureHistory history, Token startToken) {
    name = "http_" + view.name();
    http = new NodeHttp(config);
    this.view = view;
    this.history = history;
    resumeToken = startToken;
    events = history.addStream(name, view);
  }

  boolean hasReached(Token token) {
    return !token.isAfter(resumeToken);
  }

  /** Continues the stream on {@code server} for about two seconds. */
  void recordEvents(ClientConfig.Node server) throws IOException {
    long deadlineNs = System.nanoTime() + STREAM_NS;
    String path =
        "/v1/events?shard=0&from=%s&select=%s"
            .formatted(
                resumeToken, URLEncoder.encode(view.formatSelection(), StandardCharsets.UTF_8));
    try (Stream<String> body = http.openLines(server, path, HEADER_TIMEOUT)) {
      for (Iterator<String> lines = body.iterator();
          System.nanoTime() - deadlineNs < 0 && lines.hasNext(); ) {
        JsonNode line = Json.MAPPER.readTree(lines.next());
        if (recordError(server, line)) {
          return;
        }
        recordLine(line);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  void recordCurrentToken(ClientConfig.Node server) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    JsonNode response = http.postJson(server, "/v1/token", TOKEN_TIMEOUT, Map.of("shard", 0));
    if (!recordError(server, response)) {
      long position = Token.parse(response.path("token").asText()).position();
      history.currentTokens.add(new FeatureHistory.CurrentToken(server.id(), startNs, position));
    }
  }

  private void recordLine(JsonNode line) {
    Token token = Token.parse(line.path("token").asText());
    String operation = line.path("op").asText();
    if (!operation.equals("heartbeat")) {
      Change change =
          operation.equals(Change.DDL)
              ? Change.forDdl(line.toString())
              : new Change(
                  operation,
                  line.at("/key/id").asLong(-1),
                  convertRow(line.path("before")),
                  convertRow(line.path("after")));
      events.add(
          new FeatureHistory.Event(
              token.position(), token.index(), line.at("/source/gtid").asText(), change));
    }
    resumeToken = token;
  }

  private Map<String, String> convertRow(JsonNode row) {
    if (!row.isObject()) {
      return null;
    }
    Map<String, String> values = new HashMap<>();
    row.forEachEntry((column, value) -> values.put(column, value.asText()));
    return history.internRow(values, view.getEventColumns());
  }

  /** Returns whether {@code response} is an error. */
  private boolean recordError(ClientConfig.Node server, JsonNode response) {
    if (response.has("error") && !response.at("/error/retryable").asBoolean()) {
      history.permanentErrors.add("%s from %s: %s".formatted(name, server.id(), response));
    }
    return response.has("error");
  }
}
