package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.row.Row;
import java.io.IOException;

/** Writes the result of a read as JSON. Stateless and thread-safe. */
public final class ReadResultJson {
  private ReadResultJson() {}

  /** Writes an object with the fields {@code rows}, {@code token} and {@code node}. */
  public static void writeResult(
      JsonGenerator generator, ReadResult result, Int64Format int64Format) throws IOException {
    generator.writeStartObject();
    generator.writeArrayFieldStart("rows");
    for (Row row : result.rows()) {
      RowJson.writeRow(generator, row, int64Format);
    }
    generator.writeEndArray();
    generator.writeStringField("token", result.token().toString());
    generator.writeStringField("node", result.nodeId());
    generator.writeEndObject();
  }
}
