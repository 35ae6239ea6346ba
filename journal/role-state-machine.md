# Role state machine

## Problem

Promotion, step-down, rewind and clone each take several steps, and any process can die between two of them. Callbacks from Raft (`onLeaderStart` and so on) would need one handler per pair of step and event.

## Choice

One thread polls: each state class reads the consensus state, does a bounded step and returns the next state. Every failure has the same answer: kill MySQL and return to `Stopped`. The path after a crash and the path after an error are then the same code, and a simulation can drive `step()` without threads.

- **Who may lead.** Option A keeps unready nodes out of elections, which needs changes inside JRaft and can leave a shard with no candidate: after a restart of all three, the former primary needs a new term before it can rewind. Option B, chosen, lets anyone win and transfer. At the first start this costs one transfer, which took 70 to 100 ms.
- **When to rewind.** The first rewind compared the binlog with the log, and so had to wait for an entry of a later term. The current one needs no log: see primary-without-fsync.md.
- **How to clone.** `CLONE INSTANCE` in place needs the old data to start, and destroys it before the copy is complete. A temporary empty server receives the clone into a staging directory instead. That costs one `mysqld --initialize` (3 to 4 s), and a bad option or a port conflict fails before anything is deleted.
- **Switchover order.** Step-down sets `offline_mode` first, which turns every running commit into an unknown outcome. A switchover still has its quorum, so it sets `super_read_only` first and lets them finish.
- **A changed safety setting.** Killing the primary at once would lose the commits that MySQL confirmed by itself. `Draining` fences it and captures its binlog first.

## Wrong guesses

- "The node sees MySQL begin to shut down and kills it in time." Not while the node is paused. With the JVM under SIGSTOP and SIGTERM to MySQL, the writer received OK for a commit that no other node had. MySQL takes SIGTERM with `sigwait`, so it cannot be started with the signal ignored. A separate process now holds a connection and sends SIGKILL when the connection ends (`ShutdownWatchdog`).
- "Disabling semi-sync is immediate." Step-down took 1.1 to 1.3 s, during which the server was offline. The acknowledger's socket is now closed while the statement runs, to end the 1 s poll of MySQL's acknowledgment receiver.
- The removal of orphan schema directories was written but never called. Every copy still converged, because the applier error led to a clone; only the test's assertion that a rewind needs no clone showed it.
