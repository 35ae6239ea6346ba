package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes the result of a read to a generator whose target is an {@link OutputStream}. Stateless and
 * thread-safe.
 */
public final class ReadResultJson {
  private ReadResultJson() {}

  /** Writes an object with the fields {@code rows}, {@code token} and {@code node}. */
  public static void writeResult(
      JsonGenerator generator, ReadResult result, Int64Format int64Format) throws IOException {
    generator.writeStartObject();
    writeRows(generator, result, int64Format);
    endResponse(generator, result.token(), result.nodeId());
  }

  /** Writes an object with the fields {@code results}, {@code token} and {@code node}. */
  public static void writeResult(
      JsonGenerator generator, MultiReadResult response, Int64Format int64Format)
      throws IOException {
    generator.writeStartObject();
    generator.writeArrayFieldStart("results");
    for (ReadResult result : response.results()) {
      generator.writeStartObject();
      writeRows(generator, result, int64Format);
      generator.writeEndObject();
    }
    generator.writeEndArray();
    endResponse(generator, response.token(), response.nodeId());
  }

  private static void writeRows(JsonGenerator generator, ReadResult result, Int64Format int64Format)
      throws IOException {
    generator.writeArrayFieldStart("rows");
    generator.flush();
    try (var output = new JsonOutput((OutputStream) generator.getOutputTarget())) {
      for (int index = 0; index < result.rows().size(); index++) {
        if (index > 0) {
          output.write(',');
        }
        output.writeRow(result.rows().get(index), int64Format);
      }
    }
    generator.writeEndArray();
  }

  private static void endResponse(JsonGenerator generator, Token token, String nodeId)
      throws IOException {
    generator.writeStringField("token", token.toString());
    generator.writeStringField("node", nodeId);
    generator.writeEndObject();
  }
}
