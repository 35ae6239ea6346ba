package io.tidemark.server.simulation;

import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryMarker;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.consensus.recovery.Vote;
import io.tidemark.server.log.store.EntryId;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's Raft log, with asynchronous fsyncs and the product's marker and recovery rule. */
final class RaftStorageModel {
  /** All entries, including those that a crash would lose. */
  final List<Entry> entries;

  @Nullable RecoveryRule recovery;
  private final Machine machine;
  private final SimulatedProcess process;
  private final RaftDisk disk;
  private List<Runnable> syncCallbacks = new ArrayList<>();
  private boolean isParticipating;

  RaftStorageModel(Machine machine, SimulatedProcess process) {
    this.machine = machine;
    this.process = process;
    disk = machine.raftDisk;
    entries = new ArrayList<>(disk.entries);
    RecoveryMarker marker = machine.marker;
    isParticipating =
        marker != null && marker.isSatisfiedBy(disk.vote, id -> RaftDisk.hasEntry(entries, id));
    if (!isParticipating) {
      List<String> peerIds = machine.links.stream().map(link -> link.target.id).toList();
      recovery =
          new RecoveryRule(
              machine.id, peerIds, disk.vote.term(), InstantSource.fixed(Instant.EPOCH));
    }
    updateMarker();
  }

  boolean isParticipating() {
    return isParticipating;
  }

  Vote getVote() {
    return disk.vote;
  }

  EntryId getLastId() {
    return RaftDisk.getId(entries, entries.size());
  }

  PeerReport getReport() {
    return new PeerReport(disk.vote.term(), getLastId());
  }

  void advanceRecovery() {
    if (recovery == null || !recovery.canParticipate()) {
      return;
    }
    if (!isParticipating) {
      storeVote(recovery.getRecoveryVote());
      isParticipating = true;
    } else if (recovery.isCompleteLog(disk.getLastId())) {
      recovery = null;
      machine.history.incrementCount("recoveries");
      updateMarker();
    }
  }

  void storeVote(Vote vote) {
    disk.vote = vote;
    updateMarker();
  }

  /** Makes {@code entry} the one at {@code index}, and removes a conflicting suffix. */
  void putEntry(int index, Entry entry) {
    if (index <= entries.size() && entries.get(index - 1).term() != entry.term()) {
      entries.subList(index - 1, entries.size()).clear();
      disk.entries.subList(Math.min(index - 1, disk.entries.size()), disk.entries.size()).clear();
      updateMarker();
    }
    if (index > entries.size()) {
      entries.add(entry);
    }
  }

  void syncEntries(Runnable callback) {
    syncCallbacks.add(callback);
    if (syncCallbacks.size() == 1) {
      long stallUs = Math.max(0, machine.slowDiskUntilUs - machine.scheduler.getTimeUs());
      process.scheduleAction(stallUs + machine.scheduler.drawLatencyUs(1000), this::completeSync);
    }
  }

  private void completeSync() {
    disk.entries.addAll(entries.subList(disk.entries.size(), entries.size()));
    updateMarker();
    List<Runnable> callbacks = syncCallbacks;
    syncCallbacks = new ArrayList<>();
    callbacks.forEach(Runnable::run);
  }

  private void updateMarker() {
    machine.marker = recovery == null ? new RecoveryMarker(disk.vote, disk.getLastId()) : null;
  }
}
