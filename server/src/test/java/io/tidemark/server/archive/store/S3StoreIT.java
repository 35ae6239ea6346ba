package io.tidemark.server.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the S3 client against a real server. No test reads the process's AWS variables. */
@Timeout(300)
class S3StoreIT {
  @TempDir private static Path serverDirectory;
  private static MinioServer server;

  @TempDir private Path directory;

  @BeforeAll
  static void startServer() throws Exception {
    server = new MinioServer(serverDirectory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void writeKey() throws IOException {
    MinioServer.writeKey(directory);
  }

  @Test
  void storesReplacesAndDeletesAnObjectAndALargeFile() throws IOException {
    ObjectStore store = openStore("a=1/b", S3Store.DEFAULT_TIMEOUT);
    byte[] content = new byte[2 * S3Store.PART_BYTES + 1];
    new SplittableRandom(1).nextBytes(content);
    Path file = Files.write(directory.resolve("upload"), content);
    Path copy = directory.resolve("download");

    store.writeObject("log/unit", new byte[] {1});
    assertThat(store.readObject("log/unit")).containsExactly(1);
    store.uploadFile("log/unit", file);
    store.downloadFile("log/unit", copy);
    assertThat(Files.mismatch(file, copy)).isEqualTo(-1);

    store.deleteObject("log/unit");
    store.deleteObject("log/unit");
    assertThat(store.readObject("log/unit")).isNull();
    assertThatThrownBy(() -> store.downloadFile("log/unit", copy))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listsMoreThanOnePageFromAName() throws IOException {
    ObjectStore store = openStore("pages", S3Store.DEFAULT_TIMEOUT);
    List<String> names = IntStream.range(1000, 2005).mapToObj(Integer::toString).toList();
    for (String name : names) {
      store.writeObject("log/" + name, new byte[1]);
    }
    store.writeObject("log/nested/object", new byte[1]);

    assertThat(store.listNames("log/", "")).isEqualTo(names);
    assertThat(store.listNames("log/", "1001")).isEqualTo(names.subList(2, names.size()));
    assertThat(store.listNames("other/", "")).isEmpty();
  }

  @Test
  void failsWhileTheServerIsFrozenOrDownAndThenContinues() throws Exception {
    ObjectStore store = openStore("outage", Duration.ofMillis(300));
    server.sendSignal("STOP");
    // The body exceeds the socket's buffers, so the upload itself stalls.
    assertThatThrownBy(() -> store.writeObject("large", new byte[S3Store.PART_BYTES]))
        .hasMessageContaining("no complete response within 300 ms");
    server.kill();
    assertThatThrownBy(() -> store.readObject("large"))
        .hasMessageContaining("cannot reach s3://archive/outage/large");
    server.start();

    assertThat(openStore("outage", S3Store.DEFAULT_TIMEOUT).readObject("large")).isNull();
  }

  @Test
  void reportsAWrongKeyOrBucketInsteadOfAMissingObject() throws IOException {
    var bucket =
        new StoreUrl.Bucket("absent", "", "http://127.0.0.1:" + server.getPort(), "us-east-1");
    var absent =
        new S3Store(bucket, new S3Credentials(directory, Map.of()), S3Store.DEFAULT_TIMEOUT);
    assertThatThrownBy(() -> absent.readObject("owner")).hasMessageContaining("NoSuchBucket");

    ObjectStore store = openStore("keys", S3Store.DEFAULT_TIMEOUT);
    Path keyFile = directory.resolve(S3Credentials.FILE_NAME);
    Files.writeString(keyFile, Files.readString(keyFile).replace("test-secret", "wrong-secret"));
    assertThatThrownBy(() -> store.readObject("owner"))
        .hasMessageContaining("HTTP 403 SignatureDoesNotMatch")
        .hasMessageNotContaining("wrong-secret");
    Files.delete(keyFile);
    assertThatThrownBy(() -> store.readObject("owner")).hasMessageContaining("S3 needs a key");
  }

  private ObjectStore openStore(String prefix, Duration timeout) {
    var bucket =
        (StoreUrl.Bucket) StoreUrl.parse(MinioServer.formatUrl(prefix, server.getPort()), Map.of());
    return new S3Store(bucket, new S3Credentials(directory, Map.of()), timeout);
  }
}
