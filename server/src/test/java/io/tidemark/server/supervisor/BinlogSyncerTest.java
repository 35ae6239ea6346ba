package io.tidemark.server.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BinlogSyncerTest {
  @Test
  void syncsThePrimarysLastFileOnceAfterNewCommits(@TempDir Path directory) throws IOException {
    Path mysqlDirectory = Files.createDirectories(new MysqlDataDirectory(directory).getPath());
    Watermarks watermarks = new Watermarks();
    BinlogSyncer syncer = new BinlogSyncer(directory, watermarks);
    watermarks.submitted().advance(2);
    watermarks.publishVisible(1);
    watermarks.setPrimary(true);
    Files.writeString(mysqlDirectory.resolve("binlog.index"), "./binlog.000001\n./binlog.000002\n");
    assertThat(syncer.syncIfChanged()).isFalse();

    Files.createFile(mysqlDirectory.resolve("binlog.000002"));
    assertThat(syncer.syncIfChanged()).isTrue();
    assertThat(syncer.syncIfChanged()).isFalse();

    watermarks.setPrimary(false);
    watermarks.publishVisible(2);
    assertThat(syncer.syncIfChanged()).isFalse();
  }
}
