package io.tidemark.server.log;

import io.tidemark.server.log.store.EntryId;
import java.util.List;

/**
 * What replaces the log up to {@code lastId} on a follower that lacks it. Immutable.
 *
 * @param fileNames the files to copy, in this order
 */
public record CheckpointManifest(EntryId lastId, List<String> fileNames) {}
