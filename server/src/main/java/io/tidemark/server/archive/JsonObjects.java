package io.tidemark.server.archive;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Stores records as JSON in checksummed envelopes. Stateless. */
final class JsonObjects {
  private JsonObjects() {}

  /** Returns null if the object is missing. */
  static <T> @Nullable T readRecord(ObjectStore store, String key, Class<T> type)
      throws IOException {
    byte[] envelope = store.readObject(key);
    return envelope == null ? null : decodeRecord(store.describeKey(key), envelope, type);
  }

  static void writeRecord(ObjectStore store, String key, Record value) throws IOException {
    store.writeObject(key, LogFiles.wrapInEnvelope(Json.toBytes(value)));
  }

  static <T> T decodeRecord(String location, byte[] envelope, Class<T> type) throws IOException {
    try {
      return Json.MAPPER.readValue(LogFiles.unwrapContent(Path.of(location), envelope), type);
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedArchiveException(location + " is damaged: a checksum does not match", e);
    }
  }
}
