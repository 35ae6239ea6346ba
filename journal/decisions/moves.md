# Moves (unfinished)

`nodes move` adds an observer, switches over if necessary, and has the primary commit a binding of the voter id to the observer's machine. The binding names that machine's certificate (`NodeSpec.machine`), so no key travels.
`MoveGuard` holds the conditions, and `MachineRunner` turns a spare into an observer and an observer into a voter without the command. Automatic replacement needs only a controller that lists the observer and calls the same route.

`MoveIT` (`-Plong`, `-Dmove.cases`) has 30 cases: 3 steps, 5 participants, SIGKILL or SIGSTOP. Sixteen passed once each: all ten after the commit, and kills of the command, the old and the new machine while seeding and at the switchover.
The old machine returned with its old disk in four. One case never reached its step, because a stall of all nodes had already moved the primary; the test does not tolerate that. The other 13 were not run.

Missing:

- Partitions, the seeded simulation, the history checker, and the move of 8 GiB. The load checks only the event sequence and read-backs.
- Tests of `MoveGuard`, of the compare-and-set in `VoterStore`, of concurrent moves and of a cluster with bundles. The linters and the other tests have not run.
- HAProxy's `verifyhost` uses the node id, which a moved voter's certificate lacks.
- No command adds a spare to a cluster with bundles. `nodes promote` does not know `machine`.
- A move after the command's death needs a repeated command before the commit. After it, only the directory does.
- The quarantine guard is not repeated after the old node has stopped. The manual has no section.
