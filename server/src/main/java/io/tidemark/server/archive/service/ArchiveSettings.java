package io.tidemark.server.archive.service;

import io.tidemark.server.archive.store.StoreUrl;
import io.tidemark.server.config.Setting;
import java.time.Duration;

/** Where and for how long the cluster archives its logs and backups. Immutable. */
public record ArchiveSettings(
    @Setting(
            defaultValue = "",
            description =
                "The [archive](archive.md) of all shards: `file:///PATH` on a file system that"
                    + " all nodes mount, or `s3://BUCKET/PREFIX`")
        String url,
    @Setting(
            defaultValue = "7d",
            description = "How far back the archive can restore. Older backups and log are deleted")
        Duration retention,
    @Setting(
            defaultValue = {"24h", "retention"},
            min = "1s",
            description = "The time between two scheduled backups of a shard")
        Duration backupInterval) {

  /** Rejects an invalid URL with {@link IllegalArgumentException}. */
  public ArchiveSettings {
    if (!url.isEmpty()) {
      StoreUrl.parse(url, System.getenv());
    }
  }

  public boolean isEnabled() {
    return !url.isEmpty();
  }
}
