package io.tidemark.server.consensus.raft;

import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.watermark.Watermark;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells followers the leader's commit index and {@code primary_visible} as soon as the latter
 * moves. The event gate needs both, so an earlier notice of the commit alone would deliver no event
 * sooner. Thread-safe.
 */
final class CommitNotifier {
  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(100);

  private record VisibleNotice(long term, long position) {}

  private final RaftContext context;
  private final RaftSupervisor supervisor;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Runnable listener = this::scheduleNotice;
  private final Runnable durableListener = this::advancePrimaryVisible;
  private volatile VisibleNotice lastNotice = new VisibleNotice(0, 0);

  CommitNotifier(RaftContext context, RaftSupervisor supervisor) {
    this.context = context;
    this.supervisor = supervisor;
  }

  void start() {
    context.watermarks().primaryVisible().addListener(listener);
    context.watermarks().durable().addListener(durableListener);
    context.tracker().addListener(listener);
    context.transport().scheduleTask(listener, REPEAT_INTERVAL);
  }

  void stop() {
    context.watermarks().primaryVisible().removeListener(listener);
    context.watermarks().durable().removeListener(durableListener);
  }

  /** Both values are facts that no failover revokes, so even a deposed leader's notice is true. */
  void handleNotice(byte[] body) {
    ByteBuffer fields = ByteBuffer.wrap(body);
    EntryId committedId = new EntryId(fields.getLong(), fields.getLong());
    RaftNode node = supervisor.getNode();
    if (node != null) {
      node.handleCommitNotice(committedId);
      lastNotice = new VisibleNotice(committedId.term(), fields.getLong());
      advancePrimaryVisible();
    }
  }

  /**
   * A fork reuses the positions that this node lacks, so a notice covers no entry of a later term.
   */
  private void advancePrimaryVisible() {
    VisibleNotice notice = lastNotice;
    Watermark primaryVisible = context.watermarks().primaryVisible();
    long position = Math.min(notice.position(), context.watermarks().durable().get());
    if (position > primaryVisible.get() && context.log().getAppliedId().term() <= notice.term()) {
      primaryVisible.advance(position);
    }
  }

  private void scheduleNotice() {
    if (context.tracker().getState().isLeader() && !isScheduled.getAndSet(true)) {
      context.transport().submitTask(this::sendNotice);
    }
  }

  private void sendNotice() {
    isScheduled.set(false);
    ConsensusState state = context.tracker().getState();
    EntryId appliedId = context.log().getAppliedId();
    if (state.isLeader() && state.term() == appliedId.term()) {
      ByteBuffer fields = ByteBuffer.allocate(3 * Long.BYTES);
      fields.putLong(appliedId.term()).putLong(appliedId.index());
      fields.putLong(context.watermarks().primaryVisible().get());
      context.transport().broadcastNotice(MessageType.COMMIT_NOTICE, fields.array());
    }
  }
}
