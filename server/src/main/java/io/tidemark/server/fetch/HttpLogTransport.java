package io.tidemark.server.fetch;

import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Sends the requests of the log fetch to the nodes' HTTP listeners. Thread-safe. */
public record HttpLogTransport(AdminClient client) implements LogTransport {
  /** How long a source may be silent beyond the wait that a request asks for. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

  /** The source verifies a whole file, which can have gigabytes, before its first part. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(20);

  @Override
  public FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException {
    Duration timeout = RESPONSE_TIMEOUT.plusMillis(request.waitMs());
    byte[] body = client.fetchAdminBytes(nodeId, LogFetchRoutes.ENTRIES_PATH, request, timeout);
    return FetchResponse.fromBytes(body, request.previousId());
  }

  @Override
  public byte[] fetchFile(String nodeId, FileRequest request) throws IOException {
    byte[] body = client.fetchAdminBytes(nodeId, LogFetchRoutes.FILE_PATH, request, FILE_TIMEOUT);
    return LogFiles.unwrapContent(Path.of(request.fileName()), body);
  }
}
