package io.tidemark.mysql.testing;

import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.MysqlLocator;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A real S3 server on loopback, with one bucket and one key. It is conda-forge's package, which is
 * installed beside MySQL's on first use. Not thread-safe.
 */
public final class MinioServer implements AutoCloseable {
  private static final String VERSION = "2025.01.20.14.49.07";
  private static final String BUCKET = "archive";
  private static final String KEY_ID = "test-key";
  private static final String SECRET = "test-secret/+with-symbols";

  private final Path directory;
  private final int port = TestPorts.reservePort();
  private Process process;

  /** Starts a server whose data and log are in {@code directory}. */
  public MinioServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    Files.createDirectories(getBucketDirectory());
    start();
  }

  public int getPort() {
    return port;
  }

  /** Returns the URL of {@code prefix} in the bucket, through the local {@code endpointPort}. */
  public static String formatUrl(String prefix, int endpointPort) {
    return "s3://%s/%s?region=us-east-1&endpoint=http://127.0.0.1:%d"
        .formatted(BUCKET, prefix, endpointPort);
  }

  /** Writes the server's key to a cluster's {@code credentialsDirectory}. */
  public static void writeKey(Path credentialsDirectory) throws IOException {
    Files.writeString(
        credentialsDirectory.resolve("s3.yaml"),
        "access_key_id: " + KEY_ID + "\nsecret_access_key: " + SECRET + "\n");
  }

  /** Starts the stopped server, and returns once it serves. */
  public void start() throws IOException, InterruptedException {
    Path logFile = directory.resolve("minio.log");
    var builder =
        new ProcessBuilder(
                installProgram().toString(),
                "server",
                "--quiet",
                "--address=127.0.0.1:" + port,
                "--certs-dir=" + directory.resolve("certificates"),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().keySet().retainAll(Set.of("PATH"));
    // Without its check for updates, the server opens no connection of its own.
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                KEY_ID,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    process = ChildProcesses.start(builder);
    while (!isReady()) {
      if (process.waitFor(50, TimeUnit.MILLISECONDS)) {
        throw new IOException("minio ended: " + Files.readString(logFile));
      }
    }
  }

  /** Sends a signal such as {@code STOP} or {@code CONT}. */
  public void sendSignal(String signalName) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid()).start().waitFor();
  }

  /** Kills the server, and keeps its data. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
  }

  private Path getBucketDirectory() {
    return directory.resolve("data").resolve(BUCKET);
  }

  private boolean isReady() {
    try {
      var connection =
          (HttpURLConnection)
              URI.create("http://127.0.0.1:" + port + "/minio/health/cluster")
                  .toURL()
                  .openConnection();
      connection.setReadTimeout(1000);
      return connection.getResponseCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  private static Path installProgram() throws IOException {
    return MysqlLocator.SYSTEM.installPackage("minio-server", VERSION).resolve("bin/minio");
  }
}
