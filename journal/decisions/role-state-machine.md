# Role state machine

## Problem

Promotion, step-down, rewind and clone each take several steps, and any process can die between two of them. Callbacks from Raft (`onLeaderStart` and so on) would need one handler per pair of step and event.

## Choice

One thread polls: each state class reads the consensus state, does a bounded step and returns the next state. Every failure has the same answer: kill MySQL and return to `Stopped`. The path after a crash and the path after an error are then the same code, and a simulation can drive `runStep()` without threads.

- **Who may lead.** Option A keeps unready nodes out of elections, which needs changes inside JRaft and can leave a shard with no candidate: after a restart of all three, the former primary needs a new term before it can rewind. Option B, chosen, lets anyone win and transfer. At the first start this costs one transfer, which took 70 to 100 ms.
- **When to rewind.** The first rewind compared the binlog with the log, and so had to wait for an entry of a later term. The current one needs no log: see primary-without-fsync.md.
- **How to clone.** `CLONE INSTANCE` in place needs the old data to start, and destroys it before the copy is complete. A temporary empty server receives the clone into a staging directory instead. That costs one `mysqld --initialize` (3 to 4 s), and a bad option or a port conflict fails before anything is deleted.
- **Switchover order.** Step-down sets `offline_mode` first, which turns every running commit into an unknown outcome. A switchover still has its quorum, so it sets `super_read_only` first and lets them finish.
- **A changed safety setting.** Killing the primary at once would lose the commits that MySQL confirmed by itself. `Draining` fences it and captures its binlog first.

## Wrong guesses

- "The node sees MySQL begin to shut down and kills it in time." Not while the node is paused. With the JVM under SIGSTOP and SIGTERM to MySQL, the writer received OK for a commit that no other node had. MySQL takes SIGTERM with `sigwait`, so it cannot be started with the signal ignored. A separate process now holds a connection and sends SIGKILL when the connection ends (`ShutdownWatchdog`).
- "Disabling semi-sync is immediate." Step-down took 1.1 to 1.3 s, during which the server was offline. The acknowledger's socket is now closed while the statement runs, to end the 1 s poll of MySQL's acknowledgment receiver.
- The removal of orphan schema directories was written but never called. Every copy still converged, because the applier error led to a clone; only the test's assertion that a rewind needs no clone showed it.

## The switchover pause

With 128 writers at 1,458 tx/s, a switchover paused commits for 141 to 455 ms, and about 90 writes ended with an unknown outcome. All figures here are from a shared 32-core machine with a load average of 35 to 50, six switchovers a run. The changes were measured together, but each has its own phase or count.

| Phase or count | Before | Change | Two runs after |
| --- | --- | --- | --- |
| Election | 16 to 95 ms | None | 11 to 140 ms |
| Promotion | 50 to 135 ms | No log flush. A replica's binlog is already empty, and a flush takes 20 to 68 ms. | 43 to 139 ms: no gain that this noise shows |
| From promotion to the first commit | 73 to 245 ms | The data source runs at most 8 handshakes at once. | 48 to 266 ms, median 79 |
| Unknown outcomes | about 90 a switchover | The former primary disconnects writers only when its successor is ready. | 1 and 2 in six switchovers |
| `cluster stop` | 12 s | Step-down kills the dump thread and the watchdog's session, for which a shutdown waits. | 4.2 and 4.6 s |

`RecoveryTimeIT` still misses the target of 300 ms: its median was 447 ms and its worst 608 ms in four switchovers, against 352 to 460 ms in an earlier run. It restarts a replica shortly before each switchover, so it can promote a cold JVM. The two versions were not alternated on a quiet machine.

The largest remaining steps of a promotion are `STOP REPLICA` (15 to 63 ms) and attaching the capture (17 to 55 ms, of which the catalog takes 4 to 18).

`offline_mode` also ends an administrator's connection while it logs in. That failed the feed and restarted MySQL in one of 67 switchovers, so the feed retries its login once.

### The data source's lock

The guess was that authentication and TLS delay the first commit on a new primary. Timestamps at each step showed that a handshake takes 4 to 9 ms. `PrimaryDataSource` held its monitor for 36 to 65 ms while it started a thread to abort each old connection. A connected writer then waited 13 to 70 ms for the monitor, because `notifyAll` woke about 120 queued writers after each handshake. Aborts now start in the background, and queued writers are signalled one at a time. These two steps now take 0 to 7 ms and 0 to 2 ms.

The versions alternated on the shared machine (load average 40 to 48), with the workload of `RecoveryTimeIT` but a shorter schedule: a killed replica and three switchovers, twice.

| ms, three runs each | Before | After |
| --- | --- | --- |
| From promotion to the first commit, median | 104, 73, 71 | 11, 24, 27 |
| Commit pause, median | 235, 183, 171 | 94, 182, 215 |
| Commit pause, worst | 291, 278, 324 | 306, 338, 333 |

The step is shorter in every run, but the whole pause is too noisy here to show it, and its worst case still misses 300 ms. After the change that was always a run's first switchover, with an election of 100 to 165 ms and a promotion of 108 to 154 ms. `STOP REPLICA` took 34 to 108 ms in first switchovers and mostly under 45 ms in later ones. An untested explanation is that it fsyncs the relay log, which `sync_relay_log=0` leaves dirty.

### Handshakes on a real network

When a zone failed in a fleet, new primaries were ready after 1.3 s, but commits were 3.5 s late. On loopback, 128 writers at 1,000 tx/s committed again 1.2 to 1.5 s after their primary froze, with or without TLS and on JDK 17 or 25. The guess that aborting a TLS socket blocks was wrong: the writers' aborts ended within about 0.1 s of the promotion in most runs.

A socket factory that adds 20 ms to each of the writers' round trips reproduced it. A handshake then takes about 170 ms, and 128 of them, 8 at a time, take 16 rounds. Three freezes each, with TLS, on 4 cores of a busy machine; the variants were not alternated:

| Concurrent handshakes | First commit, ms | Longest write, ms |
| --- | --- | --- |
| 8 | 1,602, 1,345, 1,463 | 4,480, 3,895, 3,665 |
| 128 | 1,769, 1,989, 1,634 | 2,087, 1,191, 1,086 |
| **8, and one more per success, up to 64** | 1,642, 1,425, 1,399 | 2,043, 2,088, 2,081 |

Without a limit, the first commit waits behind all the other handshakes. The growing limit keeps the first round as fast as before. It has not been measured in a fleet.

## Faults found by reading the code

Each has a test on real MySQL.

| Fault | Result before the fix | Fix |
| --- | --- | --- |
| One `ALTER TABLE` moves `AUTO_INCREMENT` to another column | Ids 6 and 7 on the primary, 3 and 4 on the replica: the counter carries over, and a rollback had advanced it on one copy. | The capture refuses it. |
| A corrupt InnoDB page | MySQL started, crashed in the applier and started again, forever. | A crash counts as a data failure, and a logged corruption causes a clone at once. |
| A switchover while an XA transaction with read locks is prepared | The new primary recreates only its write locks, so the former primary's applier waited for a commit that lay behind it in the log. | A restart drops the read locks. |
| The watchdog is killed | The primary went on without it. | Failover. |
| A rewound primary without a leader | It admitted readers, whose `ANALYZE TABLE` could take the GTID of a commit that the peers still complete. Only the admission was reproduced. | Losing leadership ends "caught up". |

Suspicions that were wrong: a rewind rolled back 16 other kinds of waiting statement exactly, partition changes and `DROP DATABASE` included, and lost the GTID of none after its commit. `DISCARD TABLESPACE` is the exception, and is documented as unsupported. MySQL itself refuses to add a column with a random default.
