package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.tidemark.server.consensus.recovery.VoteStore;
import io.tidemark.server.consensus.transport.PeerTransport;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.store.SegmentStore;

/** Configures a JRaft node, and carries its transport to the RPC client. Read-only after start. */
final class JraftOptions extends NodeOptions {
  private static final int QUEUE_CAPACITY = 4 * TermWriter.MAX_OUTSTANDING_ENTRIES;
  private static final int INTERVALS_PER_ELECTION_TIMEOUT = 20;
  private static final int MAX_APPENDS_IN_FLIGHT = 16;
  private static final int MAX_BYTES_PER_FSYNC = 4 << 20;

  private final PeerTransport transport;
  private final PauseDetector pauses;
  private final VoteStore votes;

  JraftOptions(RaftContext context, SegmentStore store, VoteStore votes) {
    this.transport = context.transport();
    this.pauses = context.pauses();
    this.votes = votes;
    int electionTimeoutMs = (int) context.config().settings().electionTimeout().toMillis();
    setInitialConf(new Configuration(context.getMembers()));
    setElectionTimeoutMs(electionTimeoutMs);
    // The log writes its own checkpoints. A non-empty URI lets JRaft load and send them.
    setSnapshotIntervalSecs(0);
    setSnapshotUri(context.config().logDirectory().toString());
    setTimerPoolSize(1);
    setRpcProcessorThreadPoolSize(6);
    setServiceFactory(new StorageFactory(context, store, votes));

    RaftOptions raft = getRaftOptions();
    raft.setMaxElectionDelayMs(2 * getTimerIntervalMs());
    raft.setElectionHeartbeatFactor(INTERVALS_PER_ELECTION_TIMEOUT);
    raft.setDisruptorBufferSize(QUEUE_CAPACITY);
    raft.setMaxLogsInMemoryBytes(3 * TermWriter.MAX_OUTSTANDING_BYTES);
    raft.setMaxReplicatorInflightMsgs(MAX_APPENDS_IN_FLIGHT);
    raft.setMaxBodySize(LogWriter.TARGET_ENTRY_BYTES / 2);
    raft.setMaxAppendBufferSize(MAX_BYTES_PER_FSYNC);
  }

  /**
   * Returns how long a leader keeps its term without a quorum. Stepping down restarts a busy MySQL,
   * which gains nothing if the followers only stalled. No read or commit relies on this lease.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return pauses.hasPausedRecently() ? Integer.MAX_VALUE : getElectionTimeoutMs() * 5 / 4;
  }

  /** Returns the interval of heartbeats, and the least between two checks of a timeout. */
  int getTimerIntervalMs() {
    return getElectionTimeoutMs() / INTERVALS_PER_ELECTION_TIMEOUT;
  }

  PeerTransport getTransport() {
    return transport;
  }

  boolean isRecovering() {
    return votes.getRecovery() != null;
  }

  private static final class StorageFactory extends DefaultJRaftServiceFactory {
    private final RaftContext context;
    private final SegmentStore store;
    private final VoteStore votes;

    StorageFactory(RaftContext context, SegmentStore store, VoteStore votes) {
      this.context = context;
      this.store = store;
      this.votes = votes;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return new JraftLogStorage(context, store, votes);
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return new JraftSnapshotStorage(context);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return new JraftMetaStorage(votes, context.tracker());
    }
  }
}
