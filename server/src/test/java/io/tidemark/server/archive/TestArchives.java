package io.tidemark.server.archive;

import io.tidemark.server.fetch.TestShardLog;
import java.time.InstantSource;

/** Writes archives with small units from a {@link TestShardLog}. Stateless. */
public final class TestArchives {
  private TestArchives() {}

  /** Copies what {@code archive} lacks of the log of {@code shard}. */
  public static void copyLog(TestShardLog shard, LogArchive archive) throws Exception {
    shard.catchUpNodes();
    try (ArchiveWriter writer =
        ArchiveWriter.open(archive, 1 << 12, InstantSource.system(), unit -> {})) {
      new Archiver(TestShardLog.createFetcher(shard, () -> {}), writer).copyCommittedLog();
      writer.writeHead(0);
    }
  }
}
