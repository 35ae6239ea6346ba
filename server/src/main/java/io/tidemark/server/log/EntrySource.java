package io.tidemark.server.log;

import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.util.List;

/** Stored entries that an {@link EntryReader} reads behind its tail. Thread-safe. */
@FunctionalInterface
public interface EntrySource {
  /** Returns some consecutive entries from {@code fromIndex} on, or none if it lacks that entry. */
  List<StoredEntry> readEntries(long fromIndex) throws IOException;
}
