package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.TableReference;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.ApplyResult;
import io.tidemark.server.log.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TermWriterTest {
  private static final byte[] LARGE_CHUNK = new byte[(int) TermWriter.MAX_OUTSTANDING_BYTES / 2];

  private final List<Proposal> submitted = new ArrayList<>();
  private long storedIndex;
  private boolean hasLogFormat3;
  private final TermWriter writer =
      new TermWriter(1, submitted::add, () -> storedIndex, () -> hasLogFormat3);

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

  @Test
  void logsOnlyTheChangeOfACatalogOnceAllNodesSupportIt() {
    List<TableReference> references = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      references.add(
          new TableReference(new TableName("shop", "t" + index), new TableName("shop", "parent")));
    }
    Catalog previous = Catalog.EMPTY.withTableDefinitions(Map.of(), references.subList(1, 1000));
    Catalog catalog = Catalog.EMPTY.withTableDefinitions(Map.of(), references);

    assertThat(writer.appendCatalog(previous, catalog)).isNotDone();
    hasLogFormat3 = true;
    assertThat(writer.appendCatalog(previous, catalog)).isNotDone();

    assertThat(submitted).hasSize(2);
    assertThat(submitted.get(0).getSizeBytes()).isGreaterThan(catalog.toByteArray().length);
    assertThat(submitted.get(1).getSizeBytes()).isLessThan(200);
  }

  private List<CompletableFuture<Void>> appendThreeChunks() {
    return List.of(
        writer.appendChunk(true, LARGE_CHUNK),
        writer.appendChunk(false, LARGE_CHUNK),
        writer.appendChunk(false, LARGE_CHUNK));
  }
}
