package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.tidemark.server.log.CheckpointManifest;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Offers JRaft the log's checkpoints as snapshots: the newest one at start, so that little is
 * replayed, and afterwards the oldest one, so that a new follower gets the whole retained log.
 * Thread-safe.
 */
final class JraftSnapshotStorage implements SnapshotStorage {
  private final RaftContext context;
  private final AtomicBoolean isStarting = new AtomicBoolean(true);

  JraftSnapshotStorage(RaftContext context) {
    this.context = context;
  }

  @Override
  public @Nullable SnapshotReader open() {
    CheckpointManifest snapshot =
        isStarting.getAndSet(false)
            ? new CheckpointManifest(context.log().getNewestCheckpointId(), List.of())
            : context.log().getBaseSnapshot();
    return snapshot.lastId().index() == 0
        ? null
        : new JraftSnapshotReader(context, context.config().nodeId(), snapshot);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    return new JraftSnapshotCopier(context, JraftSnapshotReader.parseUri(context, uri));
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("JRaft copies snapshots with startToCopyFrom");
  }

  @Override
  public SnapshotWriter create() {
    throw new UnsupportedOperationException("the log writes its own checkpoints");
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
