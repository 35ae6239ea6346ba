package io.tidemark.server.archive.service;

import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.fetch.FileRequest;
import io.tidemark.server.fetch.LogSource;
import io.tidemark.server.fetch.LogTransport;
import io.tidemark.server.log.store.Records;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Serves the log fetch from this node's own log, while the node leads {@code term}. */
record LocalLogTransport(LogSource source, Consensus consensus, long term, Pacer pacer)
    implements LogTransport {
  private static final long CONFIRMATION_TIMEOUT_SECONDS = 5;

  @Override
  public FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException {
    ConsensusState state = consensus.getState();
    if (!state.isLeader() || state.term() != term) {
      throw new CancellationException("this node no longer leads term " + term);
    }
    if (request.requiresLeader()) {
      confirmLeadership();
    }
    FetchResponse response = source.readEntries(request);
    pacer.accept(response.entries().stream().mapToInt(Records::getRecordBytes).sum());
    return response;
  }

  @Override
  public byte[] fetchFile(String nodeId, FileRequest request) throws IOException {
    byte[] part = source.readFile(request);
    pacer.accept(part.length);
    return part;
  }

  private void confirmLeadership() throws IOException {
    try {
      consensus
          .confirmLeadership(term)
          .orTimeout(CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      throw new IOException("no quorum has confirmed term " + term, e);
    }
  }
}
