package io.tidemark.server.placement;

import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard's primary belongs, and when it may move there. Shards take turns by the wall
 * clock, so clock errors can only let more of them move at once. Immutable.
 *
 * @param preferredNodeId null if any node will do
 * @param slotIndex the shard's time slot in each cycle of {@code slotCount}
 */
public record PrimaryPlacement(
    PlacementSettings settings,
    @Nullable String preferredNodeId,
    int slotIndex,
    int slotCount,
    InstantSource wallClock) {
  /** A switchover starts in the first half of its slot, and has the second half to end. */
  private static final Duration SLOT_LENGTH = Duration.ofSeconds(2);

  private static final int MAX_SHARDS_PER_SLOT = 3;

  /** Shards share a slot only in a cycle of this many slots or more. */
  private static final int MIN_SHARED_SLOT_COUNT = 16;

  /** Returns the placement of {@code shard} in a cluster of {@code shards}. */
  public static PrimaryPlacement of(
      int shard, List<ShardSpec> shards, PlacementSettings settings, InstantSource wallClock) {
    NodeSpec preferred =
        settings.balanceAfter().isZero()
            ? null
            : PrimaryAssignment.assignPrimaries(shards, settings.primaryZones()).get(shard);
    int slotCount =
        Math.max(
            Math.min(shards.size(), MIN_SHARED_SLOT_COUNT),
            (shards.size() + MAX_SHARDS_PER_SLOT - 1) / MAX_SHARDS_PER_SLOT);
    return new PrimaryPlacement(
        settings,
        preferred == null ? null : preferred.id(),
        shard % slotCount,
        slotCount,
        wallClock);
  }

  /** Returns whether it is this shard's turn to start a switchover. */
  public boolean isSlotOpen() {
    long slotMillis = SLOT_LENGTH.toMillis();
    return Math.floorMod(wallClock.millis() - slotIndex * slotMillis, slotCount * slotMillis)
        < slotMillis / 2;
  }
}
