package io.tidemark.server.fetch;

/** Asks a node for a part of one of the files of its base checkpoint. Immutable. */
public record FileRequest(int shard, String fileName, long offset) {
  /** Rejects invalid values with {@link IllegalArgumentException}. */
  public FileRequest {
    if (fileName == null || offset < 0) {
      throw new IllegalArgumentException(
          "file_name=%s is required, and offset=%d must not be negative"
              .formatted(fileName, offset));
    }
  }
}
