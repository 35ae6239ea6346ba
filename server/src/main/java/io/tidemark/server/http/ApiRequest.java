package io.tidemark.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.netty.handler.codec.http.HttpHeaders;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.security.Principal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A complete, authorized HTTP request. Its getters reject invalid input with {@link
 * ErrorCode#INVALID_REQUEST}. Immutable and thread-safe.
 */
public final class ApiRequest {
  private static final ObjectReader BODY_READER =
      Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private final String path;
  private final Map<String, List<String>> parameters;
  private final HttpHeaders headers;
  private final @Nullable Principal principal;
  private final byte[] body;
  private final Executor executor;

  ApiRequest(
      String path,
      Map<String, List<String>> parameters,
      HttpHeaders headers,
      @Nullable Principal principal,
      byte[] body,
      Executor executor) {
    this.path = path;
    this.parameters = parameters;
    this.headers = headers;
    this.principal = principal;
    this.body = body;
    this.executor = executor;
  }

  /** Returns the error for invalid input. */
  public static TidemarkException createInvalidError(String message) {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, message);
  }

  /** Runs {@code parser}, and reports its {@link IllegalArgumentException} as invalid input. */
  public static <T> T parseValue(String name, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (NumberFormatException e) {
      throw createInvalidError("'" + name + "' contains an invalid number");
    } catch (IllegalArgumentException e) {
      throw createInvalidError("'" + name + "' is invalid: " + e.getMessage());
    }
  }

  /** Returns the decoded path. */
  public String getPath() {
    return path;
  }

  public @Nullable String getHeader(CharSequence name) {
    return headers.get(name);
  }

  /** Returns the caller. A public route has none. */
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "a public route has no principal");
  }

  /** Returns the connection's I/O thread, which charges each task to the request's API key. */
  public Executor getExecutor() {
    return executor;
  }

  /** Returns every value of the query parameter {@code name}. */
  public List<String> getParameters(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  /** Returns the only value of the query parameter {@code name}, or null if it is absent. */
  public @Nullable String getParameter(String name) {
    List<String> values = getParameters(name);
    if (values.size() > 1) {
      throw createInvalidError("query parameter '" + name + "' is repeated");
    }
    return values.isEmpty() ? null : values.get(0);
  }

  /** Rejects query parameters other than {@code knownNames}. */
  public void checkParameterNames(List<String> knownNames) {
    for (String name : parameters.keySet()) {
      if (!knownNames.contains(name)) {
        throw createInvalidError("unknown query parameter '" + name + "'; known: " + knownNames);
      }
    }
  }

  /** Returns the JSON form of 64-bit integers that the query asks for. */
  public Int64Format getInt64Format() {
    String value = Objects.requireNonNullElse(getParameter("int64"), "auto");
    return switch (value) {
      case "auto" -> Int64Format.AUTO;
      case "string" -> Int64Format.STRING;
      case "number" -> Int64Format.NUMBER;
      default ->
          throw createInvalidError("int64='" + value + "' is not 'auto', 'string' or 'number'");
    };
  }

  /** Returns the body, which callers must not modify. */
  public byte[] getBody() {
    return body;
  }

  /** Parses the body as a JSON object that has no fields other than {@code knownFields}. */
  public JsonBody parseBody(List<String> knownFields) {
    try (JsonParser parser = BODY_READER.createParser(body)) {
      return new JsonBody(parser, knownFields);
    } catch (JsonProcessingException e) {
      throw createInvalidError("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw createInvalidError("the body is not valid JSON text: " + e.getMessage());
    }
  }

  String getApiKey() {
    return Objects.requireNonNull(RequestAuthorizer.findBearerToken(headers));
  }
}
