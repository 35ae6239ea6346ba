package io.tidemark.testkit.history;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A sequence of records that can be read more than once. Implementations need not be thread-safe.
 */
@FunctionalInterface
public interface History {
  /** Passes each record to {@code action}, in order. */
  void forEachRecord(Consumer<HistoryRecord> action) throws IOException;

  /** Returns the history in {@code file}. Errors name the line of an invalid record. */
  static History ofFile(Path file) {
    ObjectReader reader =
        Json.MAPPER
            .readerFor(HistoryRecord.class)
            .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    return action -> {
      try (InputStream input = Files.newInputStream(file);
          var parser = reader.createParser(input)) {
        while (parser.nextToken() != null) {
          HistoryRecord record = reader.readValue(parser);
          if (record == null) {
            throw new JsonParseException(parser, "expected a JSON object");
          }
          action.accept(record);
        }
      } catch (JsonProcessingException e) {
        String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
        throw new IOException(
            file + line + ": invalid history record: " + e.getOriginalMessage(), e);
      }
    };
  }
}
