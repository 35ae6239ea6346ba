package io.tidemark.server.group;

import static io.tidemark.protocol.GroupRequest.SESSION_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GroupCoordinatorTest {
  private static final String GROUP = "dispatch";
  private static final String PREFERRED = ShardAssignment.selectOwner(List.of("a", "b"), 0, 1);
  private static final String OTHER = PREFERRED.equals("a") ? "b" : "a";

  private final GroupStore store = new GroupStore();
  private final List<GroupCommand> pendingCommands = new ArrayList<>();
  private boolean isLogStalled;
  private long nowMs;
  private long latestPosition;
  private GroupCoordinator leader = createLeader(store);

  @Example
  void groupKeepsItsCreationPositionAndRecordsOnlyResetsOfItsOffset() {
    latestPosition = 7;
    leader.resetGroup(GROUP, null, defineTables("shop.orders"), null);
    latestPosition = 9;
    assertThat(sendHeartbeat(PREFERRED).resetTimeMs()).isNull();
    leader.resetGroup(GROUP, createOffset(2).toString(), null, null);
    assertThat(sendHeartbeat(PREFERRED).resetTimeMs()).isNotNull();
    assertThat(store.getGroup(GROUP).creationPosition()).isEqualTo(7);
  }

  @Example
  void expiredOwnerIsReplacedAndCannotCommit() {
    long epoch = sendHeartbeat(PREFERRED).epoch();
    commitOffset(PREFERRED, epoch, 5);
    nowMs += SESSION_TIMEOUT_MS - 1;
    assertThat(sendHeartbeat(OTHER).owner()).isEqualTo(PREFERRED);
    nowMs++;
    assertThat(sendHeartbeat(OTHER).owner()).isEqualTo(OTHER);
    assertThatThrownBy(() -> commitOffset(PREFERRED, epoch, 9))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OWNERSHIP_LOST);
    assertOffset(5);
  }

  @Example
  void logFencesACommitThatAStaleLeaderAccepts() {
    long epoch = sendHeartbeat(PREFERRED).epoch();
    GroupStore staleStore = new GroupStore();
    staleStore.restoreSnapshot(store.saveSnapshot());
    assertThat(staleStore.listGroups()).isEqualTo(store.listGroups());
    leader.resetGroup(GROUP, createOffset(2).toString(), null, null);
    leader = createLeader(staleStore);
    assertThatThrownBy(() -> commitOffset(PREFERRED, epoch, 9))
        .hasMessageContaining("does not own");
    assertOffset(2);
  }

  @Example
  void newLeaderHonorsTheOwnersSession() {
    sendHeartbeat(OTHER);
    nowMs += 1000;
    leader = createLeader(store);
    assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(OTHER);
    nowMs += SESSION_TIMEOUT_MS;
    assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(PREFERRED);
  }

  @Example
  void liveOwnerIsAskedToReleaseAndReplacedIfItDoesNot() {
    sendHeartbeat(OTHER);
    for (; nowMs < GroupSessions.RELEASE_TIMEOUT_MS; nowMs += 500) {
      assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(OTHER);
      assertThat(leader.shouldRelease(sendHeartbeat(OTHER)))
          .isEqualTo(nowMs >= GroupSessions.REBALANCE_DELAY_MS);
    }
    assertNoOwnerUntilLeaseOfOtherExpires(500);
  }

  @Example
  void expiredOwnerIsNotConfirmedWhileItsReplacementIsPending() {
    long epoch = sendHeartbeat(OTHER).epoch();
    commitOffset(OTHER, epoch, 5);
    nowMs += SESSION_TIMEOUT_MS;
    isLogStalled = true;
    leader.handleHeartbeat(GROUP, PREFERRED, "key", null);
    nowMs += SESSION_TIMEOUT_MS;
    leader.expireSessions();

    assertThatThrownBy(() -> commitOffset(OTHER, epoch, 5))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OWNERSHIP_LOST);
    leader.handleHeartbeat(GROUP, OTHER, "key", null);
    assertThat(leader.confirmOwner(GROUP, OTHER).owner()).isNull();
    isLogStalled = false;
    pendingCommands.forEach(this::applyCommand);
    assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(PREFERRED);
  }

  @Example
  void ownerGetsANewEpochIfItsReplacementIsNeverCommitted() {
    long epoch = sendHeartbeat(PREFERRED).epoch();
    nowMs += SESSION_TIMEOUT_MS;
    isLogStalled = true;
    leader.handleHeartbeat(GROUP, OTHER, "key", null);
    isLogStalled = false;

    GroupRecord group = sendHeartbeat(PREFERRED);
    assertThat(group.owner()).isEqualTo(PREFERRED);
    assertThat(group.epoch()).isGreaterThan(epoch);
  }

  @Example
  void releasedShardMovesAtOnce() {
    long epoch = sendHeartbeat(OTHER).epoch();
    leader.commitOffset(GROUP, OTHER, GroupRequest.release(0, GROUP, OTHER, epoch, null), null);
    assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(PREFERRED);
    leader.removeMember(GROUP, PREFERRED);
    assertThat(sendHeartbeat(OTHER).owner()).isEqualTo(OTHER);
  }

  @Example
  void delayedCommitDoesNotMoveTheOffsetBackwards() {
    long epoch = sendHeartbeat(OTHER).epoch();
    commitOffset(OTHER, epoch, 7);
    commitOffset(OTHER, epoch, 6);
    assertOffset(7);
  }

  @Example
  void recreatedGroupDoesNotReuseAnEpoch() {
    long epoch = sendHeartbeat(OTHER).epoch();
    assertThatThrownBy(() -> leader.deleteGroup(GROUP)).hasMessageContaining("has members");
    leader.removeMember(GROUP, OTHER);
    leader.deleteGroup(GROUP).join();
    assertThat(store.listGroups()).isEmpty();
    assertThat(sendHeartbeat(OTHER).epoch()).isGreaterThan(epoch);
  }

  @Example
  void resetKeepsTheShardFromOthersUntilItsOwnersLeaseExpires() {
    sendHeartbeat(OTHER);
    leader.resetGroup(GROUP, createOffset(2).toString(), null, null);
    assertNoOwnerUntilLeaseOfOtherExpires(0);
  }

  @Example
  void newLeaderHonorsTheLeaseOfAnOwnerThatWasReset() {
    sendHeartbeat(OTHER);
    leader.resetGroup(GROUP, createOffset(2).toString(), null, null);
    leader = createLeader(store);
    assertThatThrownBy(() -> leader.deleteGroup(GROUP))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertNoOwnerUntilLeaseOfOtherExpires(0);
  }

  @Example
  void repeatedInitializationKeepsTheFirstOffset() {
    GroupRecord group = sendHeartbeat(OTHER);
    leader.initializeOffset(group, createOffset(3).toString());
    leader.initializeOffset(group, createOffset(8).toString());
    assertOffset(3);
  }

  @Example
  void groupWithoutStoredTablesAdoptsThoseOfItsOwner() {
    store.restoreSnapshot(
        """
      {"last_epoch": 1, "groups": [{"group": "dispatch", "owner": "a", "epoch": 1}]}
      """
            .getBytes(StandardCharsets.UTF_8));
    assertThat(sendHeartbeat("a"))
        .isEqualTo(
            new GroupRecord(
                GROUP, null, "a", 1, null, List.of("shop.orders"), 0, null, null, null, null));
    assertThatThrownBy(() -> leader.handleHeartbeat(GROUP, "b", "key", defineTables("shop.*")))
        .hasMessageContaining("adds [shop.*] and omits []");
    assertThat(leader.countMembers(GROUP)).isOne();
  }

  @Property(seed = "1", tries = 200)
  void shardCountsOfMembersDifferByAtMostOne(@ForAll Random random) {
    int shardCount = random.nextInt(1, 65);
    List<String> members =
        random.longs(random.nextInt(1, 20)).mapToObj(Long::toHexString).sorted().toList();
    List<String> owners =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> ShardAssignment.selectOwner(members, shard, shardCount))
            .toList();
    int baseLoad = shardCount / members.size();
    for (String member : members) {
      assertThat(Collections.frequency(owners, member)).isBetween(baseLoad, baseLoad + 1);
    }
  }

  private GroupCoordinator createLeader(GroupStore localStore) {
    return new GroupCoordinator(
        0, () -> 1, localStore, this::applyCommand, () -> nowMs, () -> latestPosition);
  }

  /** The member may not receive the responses that end its ownership. */
  private void assertNoOwnerUntilLeaseOfOtherExpires(long leaseAgeMs) {
    long expiryMs = nowMs - leaseAgeMs + SESSION_TIMEOUT_MS;
    for (; nowMs < expiryMs; nowMs += 500) {
      assertThat(sendHeartbeat(PREFERRED).owner()).isNull();
      assertThat(sendHeartbeat(OTHER).owner()).isNull();
    }
    assertThat(sendHeartbeat(PREFERRED).owner()).isEqualTo(PREFERRED);
  }

  private CompletableFuture<Boolean> applyCommand(GroupCommand command) {
    if (isLogStalled) {
      pendingCommands.add(command);
      return new CompletableFuture<>();
    }
    byte[] results = store.applyCommand(Json.toBytes(List.of(command)));
    return CompletableFuture.completedFuture(results[0] == 1);
  }

  private GroupRecord sendHeartbeat(String member) {
    leader.handleHeartbeat(GROUP, member, "key", defineTables("shop.orders")).join();
    return leader.confirmOwner(GROUP, member);
  }

  @Example
  void storesTheSelectionWithItsTablesAndRefusesAnother() {
    Selection selection =
        Selection.parse(
            "[{\"table\":\"shop.orders\",\"where\":{\"total\":0.1000000000000000000001}}]");
    leader.resetGroup(GROUP, null, new GroupDefinition(List.of("shop.orders"), selection), null);

    var restored = new GroupStore();
    restored.restoreSnapshot(store.saveSnapshot());
    assertThat(restored.getGroup(GROUP).select()).isEqualTo(selection);
    assertThatThrownBy(() -> leader.handleHeartbeat(GROUP, "b", "key", defineTables("shop.orders")))
        .hasMessageContaining("another 'select'");
  }

  private static GroupDefinition defineTables(String table) {
    return new GroupDefinition(List.of(table), null);
  }

  private void commitOffset(String member, long epoch, long position) {
    GroupRequest request = GroupRequest.commit(0, GROUP, member, epoch, createOffset(position));
    leader.commitOffset(GROUP, member, request, null).join();
  }

  private void assertOffset(long position) {
    assertThat(store.getGroup(GROUP).offset()).isEqualTo(createOffset(position).toString());
  }

  private static StartPosition createOffset(long position) {
    return StartPosition.after(Token.endOf(1, 0, position));
  }
}
