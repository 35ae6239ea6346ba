package io.tidemark.server.archive.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable or atomically replaced objects, by keys whose segments a slash separates. Thread-safe.
 */
public interface ObjectStore {
  /** Durably creates or replaces an object with the content of {@code file}. */
  void uploadFile(String key, Path file) throws IOException;

  /** Durably creates or replaces an object. */
  void writeObject(String key, byte[] content) throws IOException;

  /** Creates or replaces {@code file}. Throws {@link NoSuchFileException} for a missing object. */
  void downloadFile(String key, Path file) throws IOException;

  /** Returns the content of an object, or null if it is missing. */
  byte @Nullable [] readObject(String key) throws IOException;

  /**
   * Returns the sorted names of the objects directly below {@code prefix} that follow {@code
   * startAfter}. The prefix is empty or ends with a slash.
   */
  List<String> listNames(String prefix, String startAfter) throws IOException;

  /** Deletes an object, unless it is missing. */
  void deleteObject(String key) throws IOException;

  /** Returns the path or URL of {@code key}, for messages. */
  String describeKey(String key);
}
