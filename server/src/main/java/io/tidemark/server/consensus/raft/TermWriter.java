package io.tidemark.server.consensus.raft;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.server.log.ApplyResult;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writer of one term. It numbers its entries, so that the log invalidates all that follow a
 * lost one.
 *
 * <p>Two followers can commit entries faster than the leader's disk stores them, and JRaft refuses
 * proposals once too many are in memory. So the writer delays them instead. Thread-safe.
 */
final class TermWriter implements LogWriter {
  static final int MAX_OUTSTANDING_ENTRIES = 1024;
  static final long MAX_OUTSTANDING_BYTES = 16 << 20;

  private final long term;
  private final Consumer<Proposal> submitter;
  private final LongSupplier storedIndex;
  private final BooleanSupplier hasLogFormat3;

  private final Queue<Proposal> delayed = new ArrayDeque<>();

  /** The submitted proposals that are not yet both applied and stored locally. */
  private final Queue<Proposal> outstanding = new ArrayDeque<>();

  private long outstandingBytes;
  private long nextSequence;
  private @Nullable String failure;

  TermWriter(
      long term,
      Consumer<Proposal> submitter,
      LongSupplier storedIndex,
      BooleanSupplier hasLogFormat3) {
    this.term = term;
    this.submitter = submitter;
    this.storedIndex = storedIndex;
    this.hasLogFormat3 = hasLogFormat3;
  }

  /** Returns the writer of a term that this node does not lead. */
  static TermWriter createClosed(long term) {
    TermWriter writer = new TermWriter(term, proposal -> {}, () -> 0, () -> false);
    writer.close("this node does not lead term " + term);
    return writer;
  }

  long getTerm() {
    return term;
  }

  @Override
  public CompletableFuture<Void> appendGenesis(Genesis genesis) {
    return appendPayload(EntryCodec.encodeGenesis(genesis)).thenAccept(result -> {});
  }

  @Override
  public CompletableFuture<Long> appendTransactions(List<BinlogTransaction> transactions) {
    return appendPayload(EntryCodec.encodeTransactions(transactions))
        .thenApply(ApplyResult::lastPosition);
  }

  @Override
  public CompletableFuture<Void> appendChunk(boolean isFirst, byte[] events) {
    return appendPayload(EntryCodec.encodeChunk(isFirst, events)).thenAccept(result -> {});
  }

  @Override
  public CompletableFuture<Long> appendLastChunk(TransactionMetadata info, byte[] events) {
    return appendPayload(EntryCodec.encodeLastChunk(info, events))
        .thenApply(ApplyResult::lastPosition);
  }

  @Override
  public CompletableFuture<Void> appendCatalog(Catalog previous, Catalog catalog) {
    List<byte[]> payloads =
        hasLogFormat3.getAsBoolean()
            ? EntryCodec.encodeCatalogChanges(previous, catalog)
            : List.of(EntryCodec.encodeCatalog(catalog));
    return CompletableFuture.allOf(
        payloads.stream().map(this::appendPayload).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Void> appendCorrection(Gtid gtid, byte[] statement) {
    return appendPayload(EntryCodec.encodeCorrection(gtid, statement)).thenAccept(result -> {});
  }

  /** Submits the delayed proposals that fit now. Also called periodically, for a lagging disk. */
  synchronized void submitDelayed() {
    long lastStoredIndex = storedIndex.getAsLong();
    while (!outstanding.isEmpty() && outstanding.element().getAppliedIndex() <= lastStoredIndex) {
      outstandingBytes -= outstanding.remove().getSizeBytes();
    }
    while (!delayed.isEmpty()
        && outstanding.size() < MAX_OUTSTANDING_ENTRIES
        && outstandingBytes < MAX_OUTSTANDING_BYTES) {
      Proposal proposal = delayed.remove();
      outstanding.add(proposal);
      outstandingBytes += proposal.getSizeBytes();
      submitter.accept(proposal);
    }
  }

  /** Fails all unconfirmed and all later appends. */
  void close(String reason) {
    List<Proposal> unconfirmed = new ArrayList<>();
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = reason;
      unconfirmed.addAll(outstanding);
      unconfirmed.addAll(delayed);
      outstanding.clear();
      delayed.clear();
    }
    unconfirmed.forEach(proposal -> proposal.fail(reason));
  }

  private synchronized CompletableFuture<ApplyResult> appendPayload(byte[] payload) {
    Proposal proposal = new Proposal(payload);
    proposal.getResult().whenComplete((result, error) -> handleCompletion(error));
    if (failure != null) {
      proposal.fail(failure);
    } else if (payload.length > MAX_ENTRY_BYTES) {
      proposal.fail("its " + payload.length + " bytes exceed the limit of " + MAX_ENTRY_BYTES);
    } else {
      EntryCodec.setSequence(payload, nextSequence++);
      delayed.add(proposal);
      submitDelayed();
    }
    return proposal.getResult();
  }

  private void handleCompletion(@Nullable Throwable error) {
    if (error == null) {
      submitDelayed();
    } else {
      close("another append of term " + term + " failed");
    }
  }
}
