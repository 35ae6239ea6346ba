package io.tidemark.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A consumer group's state on one shard. Immutable and thread-safe.
 *
 * @param owner the member that consumes the shard, or null
 * @param epoch changes with every change of owner; a commit must carry it
 * @param offset the text of the {@link StartPosition} for the next owner; null before any commit
 * @param releaseRequested whether the owner should finish its events and release the shard
 * @param memberCount the members with a live session
 * @param lagTransactions committed transactions after the offset; null without a log position
 * @param lagMs in a list, the age of the oldest such transaction; null if it is not retained
 */
public record GroupStatus(
    String group,
    int shard,
    @Nullable String owner,
    long epoch,
    @Nullable String offset,
    boolean releaseRequested,
    int memberCount,
    @Nullable Long lagTransactions,
    @Nullable Long lagMs) {}
