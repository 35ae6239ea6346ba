package io.tidemark.server.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.fetch.FetchResponse.Status;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests a source, and the fetcher's choice among sources. */
@Timeout(60)
class LogFetchTest {
  private static final long GENESIS_ID = TestTransactions.GENESIS.historyId();

  @TempDir private Path directory;
  private TestShardLog shard;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShardLog(directory, TestTransactions.GENESIS);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @Test
  void returnsNoStoredEntryBeyondTheCommit() throws IOException {
    shard.appendTransactions(30, 1000);
    shard.catchUpNodes();
    shard.getNode("a").storeUncommittedEntry();
    shard.getNode("a").primaryVisible = 1000;

    FetchResponse response = shard.fetchEntries("a", createRequest(EntryId.NONE));

    assertThat(response.entries()).usingRecursiveComparison().isEqualTo(shard.entries);
    assertThat(response.header().commit())
        .isEqualTo(new CommittedEntries.End(shard.getLastId(), 30));
    assertThat(response.header().primaryVisible()).isEqualTo(30);
    assertThat(getStatus(1, 33)).as("the uncommitted entry").isEqualTo(Status.BEHIND);
  }

  @Test
  void limitsBytesButSendsOneLargerEntry() throws IOException {
    shard.appendTransactions(2, SegmentStore.MAX_PAYLOAD_BYTES - 200);
    shard.appendTransactions(5, 1 << 19);
    shard.getNode("a").catchUp();

    assertThat(shard.fetchEntries("a", createRequest(new EntryId(1, 2))).entries()).hasSize(1);
    assertThat(shard.fetchEntries("a", createRequest(new EntryId(1, 4))).entries()).hasSize(3);
    assertThat(shard.fetchEntries("a", FetchRequest.of(0, 0, EntryId.NONE, 0)).entries()).isEmpty();
  }

  @Test
  void tellsMismatchFromExpiryAndLag() throws IOException {
    shard.appendTransactions(200, 1000);
    shard.startTerm();
    shard.appendTransactions(5, 1000);
    shard.catchUpNodes();
    shard.getNode("a").applyRetention();
    CommittedEntries.Base base =
        Objects.requireNonNull(
            shard.fetchEntries("a", createRequest(EntryId.NONE)).header().base());

    assertThat(getStatus(1, base.id().index() - 1)).isEqualTo(Status.EXPIRED);
    assertThat(getStatus(1, base.id().index())).isEqualTo(Status.OK);
    assertThat(getStatus(1, 202)).isEqualTo(Status.OK);
    assertThat(getStatus(2, 208)).isEqualTo(Status.OK);
    assertThat(getStatus(2, 209)).isEqualTo(Status.BEHIND);
    assertThat(getStatus(3, 100)).as("the source has missed a fork").isEqualTo(Status.BEHIND);
    assertThat(getStatus(1, 203)).isEqualTo(Status.MISMATCH);
    assertThat(getStatus(1, 300)).isEqualTo(Status.MISMATCH);
    assertThat(getStatus(2, 5)).isEqualTo(Status.MISMATCH);
    var foreign = FetchRequest.of(0, GENESIS_ID + 1, shard.getLastId(), 1);
    assertThat(shard.fetchEntries("a", foreign).header().status()).isEqualTo(Status.OTHER_LOG);
  }

  @Test
  void refusesOtherFilesShardsAndDamagedResponses() throws IOException {
    assertThatThrownBy(() -> shard.fetchFile("a", new FileRequest(0, "../vote", 0)))
        .hasMessageContaining("is not the name");
    assertThatThrownBy(() -> shard.fetchEntries("a", FetchRequest.of(1, 0, EntryId.NONE, 1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_SHARD);
    byte[] bytes = shard.fetchEntries("a", createRequest(EntryId.NONE)).toBytes();
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 1;
      assertThatThrownBy(() -> FetchResponse.fromBytes(damaged, EntryId.NONE))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void leavesASourceThatIsRecoveringCutOffOrDown() throws Exception {
    LogFetcher fetcher = TestShardLog.createFetcher(shard, () -> {});
    FetchRequest request = createRequest(shard.getLastId());
    assertThat(fetcher.fetchEntries(request).nodeId()).isEqualTo("a");
    shard.getNode("a").isRecovering = true;
    assertThat(fetcher.fetchEntries(request).nodeId()).isEqualTo("b");
    shard.getNode("b").isCurrent = false;
    assertThat(fetcher.fetchEntries(request).nodeId()).isEqualTo("c");
    shard.getNode("c").isReachable = false;
    assertThatThrownBy(() -> fetcher.fetchEntries(request))
        .hasMessageContainingAll("not caught up", "its log ends at", "connection refused");
  }

  @Test
  void waitsForANodeThatRetainsMoreBeforeItAcceptsAGap() throws Exception {
    FetchRequest request = createRequest(shard.getLastId());
    shard.appendTransactions(200, 1000);
    shard.catchUpNodes();
    shard.getNode("a").applyRetention();
    shard.getNode("c").applyRetention();
    shard.getNode("b").isReachable = false;
    assertThat(
            TestShardLog.createFetcher(shard, () -> {})
                .fetchEntries(request)
                .response()
                .header()
                .status())
        .isEqualTo(Status.EXPIRED);

    LogFetcher fetcher =
        TestShardLog.createFetcher(shard, () -> shard.getNode("b").isReachable = true);
    assertThat(fetcher.fetchEntries(request).response().entries()).hasSize(200);
  }

  @Test
  void boundsLongPollsAndWakesThemForEntriesAndVisibility() throws Exception {
    try (LogFetchService service = createService(Long.MAX_VALUE)) {
      EntryId tailId = shard.getLastId();
      FetchRequest request = createRequest(tailId).withWait(FetchRequest.MAX_WAIT_MS, 0);
      var polls =
          Stream.generate(() -> service.fetchEntries(request))
              .limit(LogFetchService.MAX_READER_COUNT)
              .toList();
      assertThatThrownBy(() -> service.fetchEntries(request).get())
          .hasMessageContaining("8 readers");
      assertThat(polls).noneMatch(CompletableFuture::isDone);

      shard.appendTransactions(1, 100);
      shard.catchUpNodes();
      service.handleProgress();
      for (CompletableFuture<byte[]> poll : polls) {
        assertThat(FetchResponse.fromBytes(poll.get(), tailId).entries()).hasSize(1);
      }

      var poll =
          service.fetchEntries(
              createRequest(shard.getLastId()).withWait(FetchRequest.MAX_WAIT_MS, 0));
      shard.getNode("a").primaryVisible = 1;
      service.handleProgress();
      assertThat(FetchResponse.fromBytes(poll.get(), shard.getLastId()).header().primaryVisible())
          .isOne();
    }
  }

  @Test
  void pacesOnlyReadersThatCatchUp() throws Exception {
    shard.appendTransactions(3, 1000);
    shard.catchUpNodes();
    try (LogFetchService service = createService(100)) {
      var catchUpRequest = FetchRequest.of(0, GENESIS_ID, new EntryId(1, 2), 1);
      service.fetchEntries(catchUpRequest).get();

      assertThatThrownBy(() -> service.fetchEntries(catchUpRequest).get())
          .hasMessageContaining("clone_bytes_per_second=100");
      assertThat(service.fetchEntries(createRequest(new EntryId(1, 4))).get())
          .hasSizeGreaterThan(1000);
    }
  }

  /** Returns a service whose clock stands still, so that no long poll times out. */
  private LogFetchService createService(long bytesPerSecond) {
    return new LogFetchService(
        shard.getNode("a").getSource(),
        () -> CompletableFuture.completedFuture(null),
        bytesPerSecond,
        new GuardedScheduler("log-fetch", 1),
        () -> 0,
        new SimpleMeterRegistry());
  }

  private Status getStatus(long term, long index) throws IOException {
    return shard.fetchEntries("a", createRequest(new EntryId(term, index))).header().status();
  }

  private static FetchRequest createRequest(EntryId previousId) {
    return FetchRequest.of(0, GENESIS_ID, previousId, Integer.MAX_VALUE);
  }
}
