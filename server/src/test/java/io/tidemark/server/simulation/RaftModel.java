package io.tidemark.server.simulation;

import io.tidemark.server.consensus.recovery.Vote;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.simulation.Machine.Link;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Raft for three nodes as JRaft runs it: pre-vote, quorum check, pipelining and transfer. */
final class RaftModel {
  private static final long ELECTION_TIMEOUT_US = 600_000;
  private static final long HEARTBEAT_INTERVAL_US = 60_000;
  private static final int MAX_ENTRIES_PER_APPEND = 8;

  /** The leader's view of one follower. */
  private static final class Follower {
    final Link link;
    int sentIndex;
    int matchIndex;
    long responseTimeUs;

    Follower(Link link, int sentIndex, long responseTimeUs) {
      this.link = link;
      this.sentIndex = sentIndex;
      this.responseTimeUs = responseTimeUs;
    }
  }

  /** A snapshot is modelled as all entries up to the base, which the receiver cannot read. */
  private record Append(
      long term, EntryId previousId, List<Entry> entries, boolean isSnapshot, int commitIndex) {}

  private record AppendResult(long term, boolean isSuccess, int lastIndex) {}

  @Nullable String leaderId;
  int commitIndex;
  private final Machine machine;
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final RaftStorageModel storage;
  private final Runnable changeListener;
  private List<Follower> followers = List.of();
  private @Nullable String transferTargetId;
  private long candidacyTerm;
  private long leaderContactTimeUs;
  private long electionTimeUs;

  RaftModel(
      Machine machine,
      SimulatedProcess process,
      RaftStorageModel storage,
      Runnable changeListener) {
    this.machine = machine;
    this.scheduler = machine.scheduler;
    this.process = process;
    this.storage = storage;
    this.changeListener = changeListener;
    resetElectionTimer();
    process.repeatAction(HEARTBEAT_INTERVAL_US, this::handleTick);
  }

  long getTerm() {
    return storage.getVote().term();
  }

  boolean acceptsProposals() {
    return !followers.isEmpty() && transferTargetId == null;
  }

  /** Appends an entry as the leader, and returns its index. */
  int proposeEntry(@Nullable Object content) {
    storage.entries.add(new Entry(getTerm(), content));
    storage.syncEntries(this::advanceCommitIndex);
    followers.forEach(this::sendAppend);
    return storage.entries.size();
  }

  void startTransfer(String targetId) {
    transferTargetId = targetId;
    long term = getTerm();
    followers.forEach(this::sendAppend);
    process.scheduleAction(
        ELECTION_TIMEOUT_US,
        () -> {
          if (getTerm() == term) {
            stepDown();
          }
        });
  }

  void stepDown() {
    if (!followers.isEmpty()) {
      boolean isFirstBest = followers.get(0).sentIndex >= followers.get(1).sentIndex;
      sendTimeoutNow(followers.get(isFirstBest ? 0 : 1));
      becomeFollower(getTerm());
    }
  }

  void startElection(long term) {
    if (getTerm() == term && followers.isEmpty() && storage.isParticipating()) {
      requestVotes(false);
    }
  }

  void commitIfPresent(EntryId id) {
    if (id.index() > commitIndex && RaftDisk.hasEntry(storage.entries, id)) {
      commitIndex = (int) id.index();
      changeListener.run();
    }
  }

  private void handleTick() {
    storage.advanceRecovery();
    long nowUs = scheduler.getTimeUs();
    if (followers.stream().anyMatch(peer -> nowUs - peer.responseTimeUs < ELECTION_TIMEOUT_US)) {
      followers.forEach(this::sendAppend);
    } else if (!followers.isEmpty()) {
      becomeFollower(getTerm());
    } else if (nowUs >= electionTimeUs) {
      becomeFollower(getTerm());
      requestVotes(true);
    }
    changeListener.run();
  }

  private void becomeFollower(long term) {
    if (term > getTerm()) {
      storage.storeVote(new Vote(term, ""));
    }
    followers = List.of();
    transferTargetId = null;
    leaderId = null;
    candidacyTerm = 0;
    resetElectionTimer();
    changeListener.run();
  }

  private void resetElectionTimer() {
    electionTimeUs =
        scheduler.getTimeUs()
            + ELECTION_TIMEOUT_US
            + scheduler.random.nextLong(ELECTION_TIMEOUT_US);
  }

  private void requestVotes(boolean isPreVote) {
    if (storage.recovery != null) {
      return;
    }
    long term = getTerm() + 1;
    if (!isPreVote) {
      becomeFollower(term);
      storage.storeVote(new Vote(term, machine.id));
      candidacyTerm = term;
    }
    Vote vote = new Vote(term, machine.id);
    EntryId lastId = storage.getLastId();
    for (Link link : machine.links) {
      sendRequest(
          link,
          peer -> {
            boolean isGranted = peer.decideVote(isPreVote, vote, lastId);
            long peerTerm = peer.getTerm();
            sendResponse(link, () -> handleVoteResult(isPreVote, term, isGranted, peerTerm));
          });
    }
  }

  private boolean decideVote(boolean isPreVote, Vote vote, EntryId lastId) {
    if (vote.term() < getTerm()
        || (storage.recovery != null && !storage.recovery.isCompleteLog(lastId))) {
      return false;
    }
    boolean isCurrent = lastId.isAtLeast(storage.getLastId());
    if (isPreVote) {
      return isCurrent
          && followers.isEmpty()
          && (leaderId == null
              || scheduler.getTimeUs() - leaderContactTimeUs >= ELECTION_TIMEOUT_US);
    }
    if (vote.term() > getTerm()) {
      becomeFollower(vote.term());
    }
    if (isCurrent && storage.getVote().candidateId().isEmpty()) {
      storage.storeVote(vote);
    }
    return storage.getVote().equals(vote);
  }

  private void handleVoteResult(boolean isPreVote, long term, boolean isGranted, long peerTerm) {
    if (peerTerm > getTerm()) {
      becomeFollower(peerTerm);
    } else if (isGranted && isPreVote && term == getTerm() + 1 && leaderId == null) {
      requestVotes(false);
    } else if (isGranted && !isPreVote && term == candidacyTerm) {
      machine.history.recordLeader(machine.id, term);
      candidacyTerm = 0;
      leaderId = machine.id;
      followers =
          machine.links.stream()
              .map(link -> new Follower(link, storage.entries.size(), scheduler.getTimeUs()))
              .toList();
      proposeEntry(null);
    }
  }

  private void sendAppend(Follower follower) {
    boolean isSnapshot = follower.sentIndex < machine.raftDisk.baseIndex;
    int start = isSnapshot ? 0 : follower.sentIndex;
    follower.sentIndex =
        isSnapshot
            ? machine.raftDisk.baseIndex
            : Math.min(storage.entries.size(), start + MAX_ENTRIES_PER_APPEND);
    Append append =
        new Append(
            getTerm(),
            RaftDisk.getId(storage.entries, start),
            List.copyOf(storage.entries.subList(start, follower.sentIndex)),
            isSnapshot,
            commitIndex);
    Consumer<AppendResult> responder =
        result -> sendResponse(follower.link, () -> handleAppendResult(follower, result));
    sendRequest(follower.link, peer -> peer.handleAppend(machine.id, append, responder));
  }

  private void handleAppend(String senderId, Append append, Consumer<AppendResult> responder) {
    int index = (int) append.previousId().index();
    if (append.term() >= getTerm()) {
      if (append.term() > getTerm() || leaderId == null) {
        becomeFollower(append.term());
      }
      leaderId = senderId;
      leaderContactTimeUs = scheduler.getTimeUs();
      resetElectionTimer();
    }
    if (append.term() < getTerm() || !RaftDisk.hasEntry(storage.entries, append.previousId())) {
      int retryIndex = Math.max(0, Math.min(index - 1, storage.entries.size()));
      responder.accept(new AppendResult(getTerm(), false, retryIndex));
      return;
    }
    int lastIndex = index + append.entries().size();
    boolean isNewBase =
        append.isSnapshot()
            && !RaftDisk.hasEntry(storage.entries, RaftDisk.getId(append.entries(), lastIndex));
    for (Entry entry : append.entries()) {
      storage.putEntry(++index, entry);
    }
    commitIfPresent(RaftDisk.getId(storage.entries, Math.min(append.commitIndex(), lastIndex)));
    if (append.entries().isEmpty()) {
      int syncedIndex = Math.min(lastIndex, machine.raftDisk.entries.size());
      responder.accept(new AppendResult(getTerm(), true, syncedIndex));
      return;
    }
    storage.syncEntries(
        () -> {
          if (isNewBase) {
            machine.raftDisk.baseIndex = lastIndex;
            machine.history.incrementCount("snapshots");
          }
          responder.accept(new AppendResult(getTerm(), getTerm() == append.term(), lastIndex));
        });
  }

  private void handleAppendResult(Follower follower, AppendResult result) {
    if (result.term() > getTerm()) {
      becomeFollower(result.term());
    }
    if (!followers.contains(follower)) {
      return;
    }
    follower.responseTimeUs = scheduler.getTimeUs();
    if (result.isSuccess()) {
      // As in JRaft, an acknowledgment counts even after its sender has lost its disk.
      follower.matchIndex = Math.max(follower.matchIndex, result.lastIndex());
      advanceCommitIndex();
    } else {
      follower.sentIndex = Math.min(follower.sentIndex, result.lastIndex());
    }
    if (follower.sentIndex < storage.entries.size()) {
      sendAppend(follower);
    } else if (follower.link.target.id.equals(transferTargetId)
        && result.lastIndex() == storage.entries.size()) {
      sendTimeoutNow(follower);
    }
  }

  private void advanceCommitIndex() {
    if (followers.isEmpty()) {
      return;
    }
    int first = followers.get(0).matchIndex;
    int second = followers.get(1).matchIndex;
    int local = machine.raftDisk.entries.size();
    int median = Math.max(Math.min(first, second), Math.min(Math.max(first, second), local));
    EntryId id = RaftDisk.getId(storage.entries, median);
    if (id.term() == getTerm()) {
      commitIfPresent(id);
    }
  }

  private void sendTimeoutNow(Follower follower) {
    long term = getTerm();
    sendRequest(
        follower.link,
        peer -> {
          if (peer.getTerm() == term) {
            peer.requestVotes(false);
          }
        });
  }

  private static void sendRequest(Link link, Consumer<RaftModel> handler) {
    link.sendMessage(
        peer -> {
          if (peer.consensus.raft.storage.isParticipating()) {
            handler.accept(peer.consensus.raft);
          }
        });
  }

  /** Sends a response from the target of {@code link} back to this process. */
  private void sendResponse(Link link, Runnable handler) {
    link.getReverse().sendMessage(node -> process.scheduleAction(0, handler));
  }
}
