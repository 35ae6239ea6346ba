package io.tidemark.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.delivery.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/** The result of an HTTP handler. Immutable and thread-safe. */
public sealed interface ApiResponse {
  /** A response whose body is in memory. */
  record Complete(int status, String contentType, byte[] body, Map<String, String> headers)
      implements ApiResponse {
    /** Returns this response with one more header. */
    public Complete withHeader(String name, String value) {
      Map<String, String> newHeaders = new HashMap<>(headers);
      newHeaders.put(name, value);
      return new Complete(status, contentType, body, newHeaders);
    }

    /** Returns this response with another status code. */
    public Complete withStatus(int newStatus) {
      return new Complete(newStatus, contentType, body, headers);
    }
  }

  /** A JSON response that is measured first, so that its memory is reserved before it is used. */
  record LargeJson(JsonWriter writer) implements ApiResponse {}

  /**
   * A response without an end.
   *
   * @param opener opens the body, given the callback that reports from any thread that it has data
   */
  record Streaming(String contentType, Function<Runnable, ResponseStream> opener)
      implements ApiResponse {}

  /** Writes one JSON value. */
  @FunctionalInterface
  interface JsonWriter {
    void writeTo(JsonGenerator generator) throws IOException;

    /** Measures the line, and encodes it into an exact array of {@code allocator}. */
    default byte[] encodeLargeLine(LongFunction<byte[]> allocator) {
      var counter = new CountingOutputStream();
      writeLine(counter);

      byte[] json = allocator.apply(counter.getByteCount());
      writeLine(new ByteBufOutputStream(Unpooled.wrappedBuffer(json).clear()));
      return json;
    }

    /** Writes the value and a line feed. */
    default void writeLine(OutputStream output) {
      try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
        writeTo(generator);
        generator.writeRaw('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns a 200 response. */
  static Complete of(String contentType, byte[] body) {
    return new Complete(200, contentType, body, Map.of());
  }

  /** Returns a 200 response with {@code value}, a record, map or list, as JSON. */
  static Complete ofJson(Object value) {
    return writeJson(generator -> Json.MAPPER.writeValue(generator, value));
  }

  /** Returns a 200 response with the output of {@code writer} and a line feed. */
  static Complete writeJson(JsonWriter writer) {
    var output = new ByteArrayBuilder();
    writer.writeLine(output);
    return of("application/json", output.toByteArray());
  }

  /** Returns the response that reports {@code error}. */
  static Complete ofError(TidemarkException error) {
    Complete response =
        writeJson(
                generator -> {
                  generator.writeStartObject();
                  generator.writeObjectFieldStart("error");
                  generator.writeStringField("code", error.getCode().name());
                  generator.writeStringField("message", error.getMessage());
                  generator.writeBooleanField("retryable", error.isRetryable());
                  if (error instanceof ShardFailedException shardError) {
                    generator.writeNumberField("shard", shardError.getShard());
                  }
                  generator.writeEndObject();
                  generator.writeEndObject();
                })
            .withStatus(error.getCode().getHttpStatus());
    if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
      return response.withHeader("www-authenticate", "Bearer");
    }
    return error.isRetryable() ? response.withHeader("retry-after", "1") : response;
  }

  /** Returns this response as the result of a handler that does not wait. */
  default CompletableFuture<ApiResponse> toFuture() {
    return CompletableFuture.completedFuture(this);
  }
}
