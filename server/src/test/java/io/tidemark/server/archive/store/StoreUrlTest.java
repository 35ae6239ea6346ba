package io.tidemark.server.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreUrlTest {
  @Test
  void parsesPathsAndBucketsWithTheirDefaults() {
    assertThat(StoreUrl.parse("file:///mnt/a b+c%20d", Map.of()))
        .isEqualTo(new StoreUrl.Directory(Path.of("/mnt/a b+c d")));
    assertThat(StoreUrl.parse("s3://backups", Map.of("AWS_REGION", "eu-west-1")))
        .isEqualTo(
            new StoreUrl.Bucket("backups", "", "https://s3.eu-west-1.amazonaws.com", "eu-west-1"));
    assertThat(StoreUrl.parse("s3://backups/a/b/?endpoint=https://s3.example.com:443/", Map.of()))
        .isEqualTo(new StoreUrl.Bucket("backups", "a/b/", "https://s3.example.com", "us-east-1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/mnt/archive",
        "file://relative/path",
        "s3://key:hidden@bucket/a",
        "s3://bucket/../a",
        "s3://bucket/a?secret_key=hidden",
        "s3://bucket?endpoint=http://key:hidden@host",
        "s3://bucket?region=a/b",
        "gs://bucket"
      })
  void refusesOtherUrlsWithoutRepeatingThem(String text) {
    assertThatThrownBy(() -> StoreUrl.parse(text, Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hidden");
  }

  @Test
  void writesNothingToTheLocalDiskIfTheFileSystemIsNotMounted(@TempDir Path mountPoint)
      throws IOException {
    Path root = mountPoint.resolve("orders");
    ObjectStore store = new StoreUrl.Directory(root).openStore(mountPoint);
    assertThatThrownBy(() -> store.writeObject("shard-0/owner", new byte[1]))
        .hasMessageContaining("mount its file system");
    assertThat(mountPoint).isEmptyDirectory();

    Files.createDirectory(root);
    store.writeObject("shard-0/owner", new byte[1]);
    assertThat(root.resolve("shard-0/owner")).hasSize(1);
  }
}
