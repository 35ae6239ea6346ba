package io.tidemark.server.observer;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.fetch.FileRequest;
import io.tidemark.server.fetch.HttpLogTransport;
import io.tidemark.server.fetch.LogTransport;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends an observer's fetches, and abandons one whose source has stopped reporting, which the
 * socket's timeout would reveal only after seconds. Thread-safe.
 */
record MonitoredTransport(MemberClient client, VoterTracker voters) implements LogTransport {
  private static final long CHECK_INTERVAL_MS = 100;

  @Override
  public FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException {
    return callSource(
        nodeId, () -> new HttpLogTransport(client.getAdminClient()).fetchEntries(nodeId, request));
  }

  @Override
  public byte[] fetchFile(String nodeId, FileRequest request) throws IOException {
    return callSource(
        nodeId, () -> new HttpLogTransport(client.getAdminClient()).fetchFile(nodeId, request));
  }

  private <T> T callSource(String nodeId, Callable<T> request) throws IOException {
    checkSource(nodeId);
    CompletableFuture<T> response = MemberClient.callAsync(request);
    while (true) {
      try {
        return response.get(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        checkSource(nodeId);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("the fetch from node " + nodeId + " was interrupted", e);
      } catch (ExecutionException e) {
        if (e.getCause() instanceof TidemarkException refusal) {
          throw refusal;
        }
        throw new IOException(String.valueOf(e.getCause()), e);
      }
    }
  }

  private void checkSource(String nodeId) throws IOException {
    if (!voters.isUsableSource(nodeId)) {
      throw new IOException("node " + nodeId + " does not report to this observer");
    }
  }
}
