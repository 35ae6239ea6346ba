package io.tidemark.server.consensus;

import org.jspecify.annotations.Nullable;

/**
 * One consistent view of this node's state in its Raft group. Immutable.
 *
 * @param term the term of the last known leader
 * @param leaderId the current leader's node id, or null while none is known
 * @param isLeader whether this node leads {@code term} and has applied an entry of that term, so
 *     that its committed log is complete
 * @param isRecovering whether the node started with an old or empty disk and has not caught up
 * @param isCaughtUp whether the node has applied a current leader's commit index since its start
 *     and since it last lost leadership
 * @param failure the storage error that has stopped Raft until its automatic restart, or null
 */
public record ConsensusState(
    long term,
    @Nullable String leaderId,
    boolean isLeader,
    boolean isRecovering,
    boolean isCaughtUp,
    @Nullable String failure) {}
