package io.tidemark.server.consensus.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.SegmentStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the vote on disk, and mirrors it and the last entry to the marker. The marker is written
 * after the disk and before any peer is told, and does not exist during recovery. Thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // encodeVote allocates its buffer.
public final class VoteStore implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoteStore.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path voteFile;
  private final MarkerFile markerFile;
  private final LongSupplier genesisId;
  private final Path lossTermFile;
  private final AtomicLong lossTerm = new AtomicLong();
  private long storedLossTerm;
  private volatile Vote vote;
  private volatile @Nullable RecoveryRule recovery;
  private EntryId lastId;
  private volatile long incarnationId = RANDOM.nextLong();

  private VoteStore(ConsensusConfig config, EntryId lastId, LongSupplier genesisId)
      throws IOException {
    this.genesisId = genesisId;
    this.voteFile = config.logDirectory().resolve("vote");
    this.markerFile = new MarkerFile(config.markerDirectory().resolve("raft-marker"));
    this.lastId = lastId;
    ByteBuffer content = LogFiles.readEnvelope(voteFile);
    this.vote = content == null ? Vote.NONE : decodeVote(content);
    this.lossTermFile = config.logDirectory().resolve("loss-term");
    ByteBuffer lossContent = LogFiles.readEnvelope(lossTermFile);
    storedLossTerm = lossContent == null ? 0 : lossContent.getLong();
    lossTerm.set(storedLossTerm);
  }

  /** Reads the vote, and starts a recovery unless it and {@code store} satisfy the marker. */
  public static VoteStore open(ConsensusConfig config, SegmentStore store, LongSupplier genesisId)
      throws IOException {
    PrivateFiles.createDirectories(config.markerDirectory());
    VoteStore votes = new VoteStore(config, store.getLastId(), genesisId);
    ByteBuffer content = votes.markerFile.readContent();
    RecoveryMarker marker = null;
    if (content != null) {
      marker =
          new RecoveryMarker(
              decodeVote(content), new EntryId(content.getLong(), content.getLong()));
      long storedId = content.getLong();
      long storedGenesisId = content.getLong();
      // Another shard's log can have the same terms and indexes.
      boolean hasSameGenesis = storedGenesisId == 0 || storedGenesisId == genesisId.getAsLong();
      if (hasSameGenesis && marker.isSatisfiedBy(votes.vote, store::hasEntry)) {
        if (storedId != 0) {
          votes.incarnationId = storedId;
        }
        votes.createMarker();
        return votes;
      }
    }
    LOGGER.info(
        "Recovering until {} have reported: the disk has {} and {}, and the marker is {}",
        config.peerIds(),
        votes.vote,
        store.getLastId(),
        marker == null ? "missing" : marker);
    votes.deleteMarker();
    long localTerm = Math.max(votes.vote.term(), store.getLastId().term());
    votes.recovery =
        new RecoveryRule(config.nodeId(), config.peerIds(), localTerm, InstantSource.system());
    return votes;
  }

  /** Returns a random id that survives a restart, and changes when a recovery starts. */
  public long getIncarnationId() {
    return incarnationId;
  }

  /** Invalidates the copies of the marker that exist now. Call it periodically. */
  public synchronized void invalidateMarkerCopies() {
    if (markerFile.isOpen()) {
      markerFile.replaceInode(encodeMarker());
    }
  }

  /** Makes the next {@link #open} start a recovery. */
  public synchronized void deleteMarker() throws IOException {
    markerFile.delete();
  }

  /** Returns the state of the recovery, or null if the node is not recovering. */
  public @Nullable RecoveryRule getRecovery() {
    return recovery;
  }

  /** Ends the recovery if the synced log is complete. Call it after storing the spent vote. */
  public synchronized void endRecoveryIfComplete() throws IOException {
    RecoveryRule rule = recovery;
    if (rule != null && rule.isCompleteLog(lastId)) {
      storeLossTerm();
      createMarker();
      recovery = null;
      LOGGER.info("Recovery has ended at {}", lastId);
    }
  }

  /** Returns the highest {@link PeerReport#lossTerm} of this node and of its peers' reports. */
  public long getLossTerm() {
    RecoveryRule rule = recovery;
    return lossTerm.accumulateAndGet(rule == null ? 0 : rule.getLossTerm(), Math::max);
  }

  /** Records a peer's loss term, without waiting for the disk. */
  public void raiseLossTerm(long term) {
    lossTerm.accumulateAndGet(term, Math::max);
  }

  /** Stores the loss term durably if it has risen. */
  public synchronized void storeLossTerm() throws IOException {
    long term = getLossTerm();
    if (term > storedLossTerm) {
      LogFiles.writeEnvelope(lossTermFile, ByteBuffer.allocate(Long.BYTES).putLong(term).array());
      storedLossTerm = term;
    }
  }

  /** Returns the vote that is on disk. */
  public Vote getVote() {
    return vote;
  }

  /** Stores {@code newVote} durably. */
  public synchronized void storeVote(Vote newVote) throws IOException {
    LogFiles.writeEnvelope(voteFile, encodeVote(newVote).array());
    vote = newVote;
    writeMarker();
  }

  /**
   * Stores a vote of the running Raft node. A new epoch tells of a loss even if no report has, so a
   * leader knows of each loss that its voters know of.
   */
  public synchronized void advanceVote(Vote newVote) throws IOException {
    if (TermEpochs.isInLaterEpoch(newVote.term(), vote.term()) && !lastId.equals(EntryId.NONE)) {
      raiseLossTerm(TermEpochs.getFirstTerm(newVote.term()) - 1);
      storeLossTerm();
    }
    storeVote(newVote);
  }

  /** Records the log's last entry: after entries are synced, and before entries are removed. */
  public synchronized void recordLastId(EntryId newLastId) throws IOException {
    lastId = newLastId;
    writeMarker();
  }

  @Override
  public synchronized void close() throws IOException {
    markerFile.close();
  }

  private synchronized void createMarker() throws IOException {
    markerFile.open(encodeMarker());
  }

  private void writeMarker() throws IOException {
    markerFile.writeContent(encodeMarker());
  }

  private byte[] encodeMarker() {
    return encodeVote(vote)
        .putLong(lastId.term())
        .putLong(lastId.index())
        .putLong(incarnationId)
        .putLong(genesisId.getAsLong())
        .array();
  }

  private static ByteBuffer encodeVote(Vote vote) {
    byte[] candidateId = vote.candidateId().getBytes(UTF_8);
    return ByteBuffer.allocate(MarkerFile.CONTENT_BYTES)
        .putLong(vote.term())
        .put((byte) candidateId.length)
        .put(candidateId);
  }

  private static Vote decodeVote(ByteBuffer input) {
    long term = input.getLong();
    byte[] candidateId = new byte[input.get()];
    input.get(candidateId);
    return new Vote(term, new String(candidateId, UTF_8));
  }
}
