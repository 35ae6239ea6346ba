package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.server.log.ApplyResult;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The real log store without Raft, so that a test decides when appends commit. Thread-safe. */
final class SingleNodeLog implements LogWriter, AutoCloseable {
  private record Proposal(byte[] payload, int transactionCount, CompletableFuture<Long> result) {}

  private final TestLog log;
  private final List<Watermarks> watermarksOfNodes = new ArrayList<>();
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private boolean isPaused;
  private int maxFormatVersion;

  /** Whether each correction is empty, as after a term that ended without it. */
  volatile boolean losesCorrections;

  SingleNodeLog(Path directory) throws IOException {
    log = new TestLog(directory, new LogSettings(16 << 20, 1 << 30, Duration.ofDays(1), 1 << 20));
  }

  CommittedLog getCommitted() {
    return log.getLog();
  }

  synchronized Watermarks createWatermarks() {
    Watermarks watermarks = new Watermarks();
    watermarks.durable().advance(getCommitted().getLastPosition());
    watermarksOfNodes.add(watermarks);
    return watermarks;
  }

  /** Behaves as a leader without a quorum. */
  synchronized void pauseCommits() {
    isPaused = true;
  }

  synchronized void resumeCommits() {
    isPaused = false;
    while (!proposals.isEmpty()) {
      commitNextProposal();
    }
  }

  /** Behaves as a new leader that lacks the uncommitted entries. */
  synchronized void discardProposals() {
    proposals.forEach(
        proposal -> proposal.result().completeExceptionally(new IOException("leadership lost")));
    proposals.clear();
    isPaused = false;
  }

  synchronized int countProposedTransactions() {
    return proposals.stream().mapToInt(Proposal::transactionCount).sum();
  }

  synchronized int getMaxFormatVersion() {
    return maxFormatVersion;
  }

  synchronized long countProposedBytes() {
    return proposals.stream().mapToLong(proposal -> proposal.payload().length).sum();
  }

  synchronized void commitNextProposal() {
    Proposal proposal = proposals.remove();
    ApplyResult result = log.appendPayload(proposal.payload());
    assertThat(result.isAccepted()).isTrue();
    try {
      log.storeEntries();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    watermarksOfNodes.forEach(watermarks -> watermarks.durable().advance(result.lastPosition()));
    proposal.result().complete(result.lastPosition());
  }

  @Override
  public CompletableFuture<Void> appendGenesis(Genesis genesis) {
    return CompletableFuture.allOf(propose(EntryCodec.encodeGenesis(genesis), 0));
  }

  @Override
  public CompletableFuture<Long> appendTransactions(List<BinlogTransaction> transactions) {
    return propose(EntryCodec.encodeTransactions(transactions), transactions.size());
  }

  @Override
  public CompletableFuture<Void> appendChunk(boolean isFirst, byte[] events) {
    return CompletableFuture.allOf(propose(EntryCodec.encodeChunk(isFirst, events), 0));
  }

  @Override
  public CompletableFuture<Long> appendLastChunk(TransactionMetadata info, byte[] events) {
    return propose(EntryCodec.encodeLastChunk(info, events), 1);
  }

  @Override
  public CompletableFuture<Void> appendCatalog(Catalog previous, Catalog catalog) {
    return CompletableFuture.allOf(
        EntryCodec.encodeCatalogChanges(previous, catalog).stream()
            .map(payload -> propose(payload, 0))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Void> appendCorrection(Gtid gtid, byte[] statement) {
    return CompletableFuture.allOf(
        propose(EntryCodec.encodeCorrection(gtid, losesCorrections ? new byte[0] : statement), 0));
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private synchronized CompletableFuture<Long> propose(byte[] payload, int transactionCount) {
    Proposal proposal = new Proposal(payload, transactionCount, new CompletableFuture<>());
    proposals.add(proposal);
    maxFormatVersion = Math.max(maxFormatVersion, payload[0]);
    if (!isPaused) {
      commitNextProposal();
    }
    return proposal.result();
  }
}
