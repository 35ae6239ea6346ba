package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.consensus.recovery.Vote;
import io.tidemark.server.consensus.recovery.VoteStore;
import java.io.IOException;

/** Adapts the {@link VoteStore} to JRaft. Thread-safe. */
final class JraftMetaStorage implements RaftMetaStorage {
  private final VoteStore votes;
  private final StateTracker tracker;

  JraftMetaStorage(VoteStore votes, StateTracker tracker) {
    this.votes = votes;
    this.tracker = tracker;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return votes.getVote().term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidateId = votes.getVote().candidateId();
    return candidateId.isEmpty() ? PeerId.emptyPeer() : RaftContext.toPeerId(candidateId);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    // JRaft carries on in a term that it could not store, so no later vote may be stored either.
    if (tracker.getState().failure() != null) {
      return false;
    }
    try {
      votes.advanceVote(new Vote(term, candidate.isEmpty() ? "" : candidate.getIp()));
      return true;
    } catch (IOException e) {
      tracker.setFailure("cannot store the vote of term " + term + ": " + e);
      return false;
    }
  }
}
