package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.log.ApplyResult;
import io.tidemark.server.log.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TermWriterTest {
  private static final byte[] LARGE_CHUNK = new byte[(int) TermWriter.MAX_OUTSTANDING_BYTES / 2];

  private final List<Proposal> submitted = new ArrayList<>();
  private long storedIndex;
  private final TermWriter writer = new TermWriter(1, submitted::add, () -> storedIndex);

  @Test
  void delaysAppendsUntilLocalDiskHasStoredEarlierOnes() {
    List<CompletableFuture<Void>> appends = appendThreeChunks();
    submitted.get(0).complete(1, new ApplyResult(true, 0, new byte[0]));
    assertThat(appends.get(0)).isCompleted();
    assertThat(submitted).hasSize(2);

    storedIndex = 1;
    writer.submitDelayed();
    assertThat(submitted).hasSize(3);
  }

  @Test
  void failsAllLaterAppendsAfterOneFailure() {
    List<CompletableFuture<Void>> appends = appendThreeChunks();
    submitted.get(0).fail("Raft refused the entry");
    assertThat(appends).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(writer.appendChunk(true, new byte[1])).isCompletedExceptionally();
    assertThat(submitted).hasSize(2);
  }

  @Test
  void refusesEntryThatStoreCannotHold() {
    assertThat(writer.appendChunk(true, new byte[LogWriter.MAX_ENTRY_BYTES]))
        .isCompletedExceptionally();
    assertThat(writer.appendChunk(false, new byte[1])).isCompletedExceptionally();
    assertThat(submitted).isEmpty();
  }

  private List<CompletableFuture<Void>> appendThreeChunks() {
    return List.of(
        writer.appendChunk(true, LARGE_CHUNK),
        writer.appendChunk(false, LARGE_CHUNK),
        writer.appendChunk(false, LARGE_CHUNK));
  }
}
