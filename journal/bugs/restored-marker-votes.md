# A restored marker, or a node's former machine, voted saved writes away

**Found by** the review of the manual's exceptions (X27).

**How it showed.** A write was saved on the primary P and the replica R while L was down. P died. R returned with an earlier copy of its disk and marker, or as
the former of two machines that had run its bundle. R and L elected a leader without the write.

**Cause.** A copy of the marker was as valid as the original, and peers told machines apart only by their certificate.

**Fix.**

- The marker ends with a hash of the boot id and of its own inode number, and moves to a new inode at each start and every second. A copy fails that check
  wherever it is restored, and the node recovers as after a reboot.
- Each recovery draws a random *incarnation*, which the marker keeps across restarts and keepalives carry. A node accepts a peer's messages only from the
  incarnation that last appeared at that peer's address, and stores the ones that this superseded. A second machine thus gets its two reports only after both
  peers have fenced the first. A superseded machine is told so, and recovers.

An ordinary restart keeps its incarnation, so no vote or append of an ordinary failover is refused.

| Rejected option | Reason |
| --- | --- |
| Recover at every start | One restart beside a dead peer would stop the shard. |
| Peers remember what each node has acknowledged | The peer that knows is the one that is down. |
| Compare the marker's `ctime` with a time inside it | A pause between reading the clock and writing would make a current marker look old. |
| An id per process | After each restart, votes would be refused until the peer had dialed back. |

**What cannot be fixed.** A machine that reverts to a snapshot of its memory has the same boot id, inode and incarnation. Compare two runs in which L is down
and P then dies. In one, R is paused at the snapshot, and nothing is written. In the other, R goes on, saves a write with P, and is reverted. R and L have
the same state in both, and the first run must elect a leader. A signal from the hypervisor could tell them apart; none was tried.
Expected failure: `RestoredMarkerIT.memorySnapshotDiscardsNoWrite`.

Also undetected: a marker that release 0.1.0 wrote, and a copy from the node's last second that is written over the file in place. A peer of release 0.1.0
fences nobody. A peer stores a new incarnation in its next step of 50 ms, without delaying its report.

**Tests.** `RestoredMarkerIT.oldDiskWithItsMarkerDiscardsNoWrite`, `RaftIncarnationIT`, `MarkerFileTest`. The first replaces an expected failure that never
restarted P, and so could not pass with any fix.

**Cost.** A rename in memory per second, and ten keepalives per second and peer. The marker uses 16 bytes of its padding, keepalives have a body that earlier
releases ignore, and the log directory has one more file.
