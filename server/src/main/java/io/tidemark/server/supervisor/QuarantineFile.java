package io.tidemark.server.supervisor;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Keeps the {@link QuarantineSet} in the MySQL data directory, and copies it with a clone.
 * Thread-safe.
 */
final class QuarantineFile {

  private static final String FILE_NAME = "tidemark.quarantine";
  private static final String SERVICE_NAME = "quarantine";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Path file;

  /** No clone copies it, because a clone has not applied the log since those positions. */
  private final Path firstPositionsFile;

  private final QuarantineSet quarantine;
  private final Consensus consensus;
  private final AcceptedLossFile lossFile;

  /** Loads the marks, which no comparison lifts until {@link #loadState} is called again. */
  QuarantineFile(Path dataDirectory, QuarantineSet quarantine, Consensus consensus)
      throws IOException {
    this.file = dataDirectory.resolve(FILE_NAME);
    firstPositionsFile = dataDirectory.resolve("tidemark.first-positions");
    this.quarantine = quarantine;
    this.consensus = consensus;
    lossFile = new AcceptedLossFile(dataDirectory, consensus);
    quarantine.setLossStore(lossFile::raisePosition);
    loadState(Long.MAX_VALUE);
    consensus.registerService(
        SERVICE_NAME,
        (peerId, request) ->
            CompletableFuture.completedFuture(
                getStateForPeer(ByteBuffer.wrap(request).getLong()).toByteArray()));
  }

  /** A clone on release e2265c8d follows no cascade from a known cause, so it needs wider marks. */
  private QuarantineState getStateForPeer(long position) {
    QuarantineState state = quarantine.getStateSince(position);
    Catalog catalog = consensus.getLog().getCatalog();
    return catalog == null || consensus.isEnabled(NodeCapability.LOG_FORMAT_3)
        ? state
        : state.withConnectedTables(catalog);
  }

  /** Loads the marks of the current data, none of whose causes is after {@code lastPosition}. */
  void loadState(long lastPosition) throws IOException {
    lossFile.loadPosition();
    quarantine.restoreState(() -> readState(lastPosition), this::storeState);
    ByteBuffer content =
        Files.exists(firstPositionsFile) ? LogFiles.readEnvelope(firstPositionsFile) : null;
    if (content != null) {
      quarantine.restoreFirstPositions(
          List.of(Json.fromBytes(copyBytes(content), QuarantineEnd.Table[].class)));
    }
  }

  /** The positions come first, so that no new mark has that of an earlier quarantine. */
  private void storeState(byte[] encodedState) throws IOException {
    LogFiles.writeEnvelope(firstPositionsFile, Json.toBytes(quarantine.listFirstPositions()));
    LogFiles.writeEnvelope(file, encodedState);
  }

  AcceptedLossFile getLossFile() {
    return lossFile;
  }

  /** Returns the current state of {@code peerId}. Blocks. */
  QuarantineState fetchState(String peerId) throws ExecutionException, InterruptedException {
    return fetchStateSince(peerId, Long.MAX_VALUE);
  }

  /** Returns a lower bound of the position that {@code peerId} has applied. */
  long getAppliedPosition(String peerId) {
    return consensus.getMembers().findPeer(peerId).map(PeerStatus::visiblePosition).orElse(0L);
  }

  /** Returns {@link QuarantineSet#getStateSince} of {@code peerId}. Blocks. */
  QuarantineState fetchStateSince(String peerId, long position)
      throws ExecutionException, InterruptedException {

    return QuarantineState.fromByteArray(
        consensus
            .sendRequest(
                peerId,
                SERVICE_NAME,
                ByteBuffer.allocate(Long.BYTES).putLong(position).array(),
                REQUEST_TIMEOUT)
            .get(),
        0);
  }

  /**
   * Returns whether the local data may hold the only right version of rows that a clone replaces.
   */
  boolean mayHaveBetterRowsThan(QuarantineState donorState) {
    Map<TableName, QuarantineMark> marks = quarantine.getState().marks();
    return !marks.keySet().containsAll(donorState.marks().keySet())
        || !Set.copyOf(quarantine.getState().listInexactTables())
            .containsAll(donorState.listInexactTables())
        || marks.values().stream()
            .anyMatch(
                mark ->
                    mark.keys() != null
                        // No repair by keys saves the rows in which an observer differs.
                        || (!consensus.isVoter()
                            && mark.reasons().contains(QuarantineReason.COMPARISON))
                        || mark.reasons().contains(QuarantineReason.UNDECIDED)
                        || mark.reasons().contains(QuarantineReason.ACCEPTED_LOSS));
  }

  static void writeState(Path dataDirectory, QuarantineState state) throws IOException {
    LogFiles.writeEnvelope(dataDirectory.resolve(FILE_NAME), state.toByteArray());
  }

  private QuarantineState readState(long position) throws IOException {
    if (!Files.exists(file)) {
      return QuarantineState.EMPTY;
    }
    ByteBuffer content = LogFiles.readEnvelope(file);
    if (content == null) {
      var mark =
          new QuarantineMark(Set.of(QuarantineReason.APPLIER_FAILURE), position, null, false);
      return new QuarantineState(Map.of(QuarantineState.ALL_TABLES, mark), file + " is corrupt");
    }
    return QuarantineState.fromByteArray(copyBytes(content), position);
  }

  private static byte[] copyBytes(ByteBuffer content) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(content));
  }
}
