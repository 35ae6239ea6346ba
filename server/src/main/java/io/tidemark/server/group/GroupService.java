package io.tidemark.server.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.read.ReadService;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers one shard's consumer group requests while this node is its leader. A group belongs to the
 * API key that created it, until that key is revoked. One that the admin key created without
 * joining passes to the key of its first owner. Thread-safe; no method blocks.
 */
public final class GroupService implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 2048;
  static final int MAX_GROUPS_PER_KEY = 512;
  private static final int MAX_TABLES_LENGTH = 64 << 10;
  private static final long SAMPLE_INTERVAL_MS = 50;
  private static final long LAG_INTERVAL_S = 5;

  private final int shard;
  private final IntSupplier shardCount;
  private final GroupStore store;
  private final Consensus consensus;
  private final Predicate<String> isActiveKeyName;
  private final VisiblePositions positions;
  private final OffsetResolver offsets;
  private final SelectionValidator selections;
  private final GroupMetrics metrics;
  private final CommandBatcher batcher;
  private final LeadershipCheck leadership;
  private final ScheduledExecutorService timer = new GuardedScheduler("group-timer", 1);
  private final DiskTaskQueue diskTasks = new DiskTaskQueue();
  private @Nullable GroupCoordinator currentCoordinator;
  private long coordinatorTerm;

  /**
   * Starts the service.
   *
   * @param store registered with the log as {@link GroupStore#STATE_NAME}
   * @param isActiveKeyName whether an API key with a given name exists
   */
  public GroupService(
      int shard,
      IntSupplier shardCount,
      GroupStore store,
      Consensus consensus,
      Watermarks watermarks,
      ReadService reads,
      Predicate<String> isActiveKeyName,
      MeterRegistry registry) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.store = store;
    this.consensus = consensus;
    this.isActiveKeyName = isActiveKeyName;
    selections = new SelectionValidator(reads);
    positions = new VisiblePositions(consensus.getLog(), watermarks);
    offsets = new OffsetResolver(shard, consensus.getLog(), positions);
    batcher =
        new CommandBatcher(batch -> consensus.submitCommand(GroupStore.STATE_NAME, batch), timer);
    leadership = new LeadershipCheck(consensus, timer);
    metrics = new GroupMetrics(store, offsets, registry);
    timer.scheduleWithFixedDelay(
        () -> diskTasks.submitPeriodicTask(metrics::measureLagSeconds), 1, LAG_INTERVAL_S, SECONDS);
    timer.scheduleWithFixedDelay(this::runMaintenance, 1, 1, SECONDS);
    timer.scheduleWithFixedDelay(positions::recordSample, 0, SAMPLE_INTERVAL_MS, MILLISECONDS);
  }

  /** Yields the group's state after the request, or a {@link TidemarkException}. */
  public CompletableFuture<List<GroupStatus>> handleRequest(
      Principal principal, GroupRequest request) {
    try {
      if (request.action() == null || request.shard() != shard) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "a group request to this node needs an action and shard " + shard);
      }
      getCoordinator(consensus.getState().term());
      return leadership
          .confirmTerm()
          .exceptionally(
              error -> {
                throw createNotLeaderError();
              })
          .thenCompose(term -> answerRequest(getCoordinator(term), principal, request));

    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    timer.shutdown();
    diskTasks.close();
  }

  private CompletableFuture<List<GroupStatus>> answerRequest(
      GroupCoordinator coordinator, Principal principal, GroupRequest request) {
    if (request.action() == GroupRequest.Action.LIST) {
      return diskTasks.submitTask(principal, () -> listGroups(coordinator, principal));
    }
    String group = GroupRequest.checkName("group", request.group());
    boolean needsLatestPosition = store.getGroup(group).epoch() == 0 || isReset(request.action());
    CompletableFuture<?> ready =
        needsLatestPosition
            ? positions.waitForLogEnd(timer)
            : CompletableFuture.completedFuture(null);
    return ready
        .thenCompose(unused -> checkNewSelection(principal, store.getGroup(group), request))
        .thenCompose(
            unused -> answerForGroup(coordinator, principal, store.getGroup(group), request))
        .thenApply(List::of);
  }

  /** Validates the selection of a request that would store it. */
  private CompletableFuture<?> checkNewSelection(
      Principal principal, GroupRecord group, GroupRequest request) {
    Selection selection = request.select();
    if (selection == null || (group.tables() != null && !isReset(request.action()))) {
      return CompletableFuture.completedFuture(null);
    }
    checkLogFormat("select");
    long position = positions.getLatestPosition();
    long historyId = consensus.getLog().getLineage().getHistoryId(position);
    return selections.checkSelection(principal, selection, Token.endOf(historyId, shard, position));
  }

  private void checkLogFormat(String feature) {
    if (!consensus.isEnabled(NodeCapability.LOG_FORMAT_3)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "upgrade all nodes of shard %d before a group uses '%s'".formatted(shard, feature));
    }
  }

  private CompletableFuture<GroupStatus> answerForGroup(
      GroupCoordinator coordinator, Principal principal, GroupRecord former, GroupRequest request) {
    checkAccess(principal, former, request.action());
    CompletableFuture<GroupRecord> result =
        request.action() == GroupRequest.Action.PREVIEW_RESET
            ? diskTasks.submitTask(
                principal, () -> former.withOffset(offsets.resolveResetOffset(request, former)))
            : changeGroup(coordinator, principal, former.group(), request)
                .thenApply(unused -> coordinator.confirmOwner(former.group(), request.member()));
    return result.thenApply(
        group -> {
          GroupStatus status = describeGroup(coordinator, principal, group, null);
          return isReset(request.action())
              ? status.withFormerOffset(OffsetRedaction.redactOffset(former.offset(), principal))
              : status;
        });
  }

  private static boolean isReset(GroupRequest.Action action) {
    return action == GroupRequest.Action.RESET || action == GroupRequest.Action.PREVIEW_RESET;
  }

  private CompletableFuture<?> changeGroup(
      GroupCoordinator coordinator, Principal principal, String group, GroupRequest request) {
    boolean isFirstMember =
        request.action() == GroupRequest.Action.HEARTBEAT
            && store.getGroup(group).keyName() == null;
    String keyName = principal.isAdmin() && !isFirstMember ? null : principal.getName();
    GroupDefinition definition = getDefinition(request);
    GroupRecord former = store.getGroup(group);
    if (request.action() == GroupRequest.Action.HEARTBEAT
        && definition != null
        && !definition.equals(
            new GroupDefinition(
                Objects.requireNonNullElse(former.tables(), List.of()), former.select()))
        && hasHiddenTables(principal, former)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the offsets of group '%s' are for tables that API key '%s' does not allow; change them with 'tidemark groups set-tables', or reset the group"
              .formatted(group, principal));
    }
    return switch (request.action()) {
      case HEARTBEAT ->
          coordinator
              .handleHeartbeat(group, getMember(request), keyName, definition)
              .thenCompose(
                  unused ->
                      initializeOffset(coordinator, principal, store.getGroup(group), request));
      case COMMIT, RELEASE -> {
        if (request.offset() != null || request.action() == GroupRequest.Action.COMMIT) {
          offsets.checkOffset(request.offset());
        }
        yield coordinator.commitOffset(group, getMember(request), request, definition);
      }
      case LEAVE -> coordinator.removeMember(group, getMember(request));
      case RESET -> {
        yield diskTasks
            .submitTask(
                principal,
                () ->
                    Optional.ofNullable(offsets.resolveResetOffset(request, store.getGroup(group))))
            .thenCompose(
                offset -> coordinator.resetGroup(group, offset.orElse(null), definition, keyName));
      }
      case DELETE -> coordinator.deleteGroup(group);
      case PAUSE, RESUME, SKIP, BACKFILL -> {
        checkLogFormat(request.action().name().toLowerCase(Locale.ROOT));
        yield new GroupUpdates(offsets).submitUpdate(coordinator, former, request);
      }
      case LIST, PREVIEW_RESET ->
          throw new IllegalArgumentException(request.action() + " changes no group");
    };
  }

  private CompletableFuture<?> initializeOffset(
      GroupCoordinator coordinator, Principal principal, GroupRecord group, GroupRequest request) {
    if (request.timeMs() == null
        || group.offset() != null
        || !getMember(request).equals(group.owner())) {
      return CompletableFuture.completedFuture(null);
    }
    long groupTimeMs = Math.min(request.timeMs(), group.creationTimeMs());
    return diskTasks
        .submitTask(
            principal,
            () ->
                Optional.ofNullable(
                    offsets.resolveFirstOffset(group, request.offset(), groupTimeMs)))
        .thenCompose(
            offset ->
                offset.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : coordinator.initializeOffset(group, offset.get()).thenRun(() -> {}));
  }

  /** Returns the request's validated tables and selection, or null if it has none. */
  private static @Nullable GroupDefinition getDefinition(GroupRequest request) {
    Selection selection = request.select();
    if (selection != null) {
      return new GroupDefinition(
          TableSets.normalize(selection.getTables()), selection.isRestricted() ? selection : null);
    }
    List<String> names = request.tables();
    if (names == null) {
      return null;
    }
    if (String.join("", names).length() > MAX_TABLES_LENGTH) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "'tables' exceeds " + MAX_TABLES_LENGTH + " characters; use DATABASE.*");
    }
    try {
      return new GroupDefinition(
          TableSets.normalize(names.stream().map(String::valueOf).map(TableName::parse).toList()),
          null);
    } catch (IllegalArgumentException e) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "'tables': " + e.getMessage(), e);
    }
  }

  private static boolean hasHiddenTables(Principal principal, GroupRecord group) {
    Selection selection = group.select();
    return (group.tables() != null && !group.tables().stream().allMatch(principal::canReadNamed))
        || (selection != null
            && !selection.getElements().stream().allMatch(principal::canReadColumnsOf));
  }

  private static String getMember(GroupRequest request) {
    return GroupRequest.checkName("member", request.member());
  }

  private boolean canAccess(Principal principal, GroupRecord group) {
    return principal.isAdmin()
        || group.keyName() == null
        || group.keyName().equals(principal.getName())
        || !isActiveKeyName.test(group.keyName());
  }

  private void checkAccess(Principal principal, GroupRecord group, GroupRequest.Action action) {
    boolean isReserved = group.epoch() != 0 && group.keyName() == null && !principal.isAdmin();
    boolean isManagement =
        switch (action) {
          case HEARTBEAT, COMMIT, RELEASE, LEAVE, LIST -> false;
          case RESET, PREVIEW_RESET, DELETE, PAUSE, RESUME, SKIP, BACKFILL -> true;
        };
    if (!canAccess(principal, group) || (isReserved && isManagement)) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "group '" + group.group() + "' belongs to another API key");
    }
    if (group.epoch() != 0) {
      return;
    }
    List<GroupRecord> groups = store.listGroups();
    long keyGroupCount =
        groups.stream().filter(other -> principal.getName().equals(other.keyName())).count();
    if (groups.size() >= MAX_GROUP_COUNT || keyGroupCount >= MAX_GROUPS_PER_KEY) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the limit is %d groups per API key and %d in all; delete unused groups"
              .formatted(MAX_GROUPS_PER_KEY, MAX_GROUP_COUNT));
    }
  }

  private List<GroupStatus> listGroups(GroupCoordinator coordinator, Principal principal) {
    return store.listGroups().stream()
        .filter(group -> principal.canReadAllTables() || canAccess(principal, group))
        .map(group -> describeGroup(coordinator, principal, group, offsets.computeLagMs(group)))
        .toList();
  }

  private GroupStatus describeGroup(
      GroupCoordinator coordinator, Principal principal, GroupRecord group, @Nullable Long lagMs) {
    GroupStatus.Snapshot snapshot = ScanState.findProgress(group.offset());
    Long lag = offsets.computeLagTransactions(group);
    return new GroupStatus(
        group.group(),
        shard,
        group.owner(),
        group.epoch(),
        OffsetRedaction.redactOffset(group.offset(), principal),
        coordinator.shouldRelease(group),
        coordinator.countMembers(group.group()),
        lag == null || snapshot == null ? lag : Long.valueOf(snapshot.addToLag(lag)),
        lagMs,
        hasHiddenTables(principal, group) ? null : group.tables(),
        group.epoch() == 0 ? null : group.creationTimeMs(),
        offsets.describeHistory(),
        group.resetTimeMs(),
        System.currentTimeMillis(),
        null,
        hasHiddenTables(principal, group) ? null : group.select(),
        group.control(),
        snapshot);
  }

  private synchronized GroupCoordinator getCoordinator(long term) {
    GroupCoordinator coordinator = findCoordinator();
    if (coordinator == null || coordinatorTerm != term) {
      throw createNotLeaderError();
    }
    return coordinator;
  }

  private TidemarkException createNotLeaderError() {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, "this node does not lead shard " + shard);
  }

  /** Returns the coordinator of the term that this node leads, or null on a follower. */
  private synchronized @Nullable GroupCoordinator findCoordinator() {
    ConsensusState state = consensus.getState();
    if (!state.isLeader()) {
      currentCoordinator = null;
    } else if (currentCoordinator == null || coordinatorTerm != state.term()) {
      coordinatorTerm = state.term();
      currentCoordinator =
          new GroupCoordinator(
              shard,
              shardCount,
              store,
              batcher::submitCommand,
              () -> NANOSECONDS.toMillis(System.nanoTime()),
              positions::getLatestPosition);
    }
    return currentCoordinator;
  }

  private void runMaintenance() {
    GroupCoordinator coordinator = findCoordinator();
    if (coordinator != null) {
      coordinator.expireSessions();
    }
    metrics.registerGauges(coordinator);
  }
}
