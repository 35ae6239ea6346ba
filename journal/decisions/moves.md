# Moves

## Problem

`replace-node` fences a running voter first, so a planned move ran on two copies for a whole clone.

## Design

`nodes move` adds an observer, switches over if necessary, and has the primary commit a binding of the voter id to the observer's machine. The binding names that machine's certificate (`NodeSpec.machine`), so no key travels.
`MoveGuard` holds the conditions, and `MachineRunner` turns a spare into an observer and an observer into a voter without the command. JRaft's membership changes were ruled out for [observers](observers.md) already.

Two quorums are impossible because the new machine recovers like an old disk: it counts only after both peers have reported to it, and a peer that accepts it rejects the previous machine. Until then the three previous machines are an ordinary Raft group.
The cost is that the shard needs both other voters from the commit until that recovery ends.

## Faults in the first version

| Fault | Found by | Fix |
| --- | --- | --- |
| A peer accepted the new machine before it had stored that. After a failed write and a restart, it could form a quorum with the previous machine, beside the primary and the new one. `replace-node` had this too | Review | A peer rejects the previous machine at once, and accepts the new one only once that is stored |
| A primary that lost its term after the guard forwarded the command, possibly to the machine that it fences | Review | `submitCommandInTerm` |
| The previous machine could win an election with the uncommitted move, and take writes until the topology's thread fenced it. With a quarantine it would have the only exact copy | Review | It rejects its peers on the applying thread, and a promotion applies the whole log first. The command also waits for a primary before it calls the machine unneeded |
| A second request for the same voter moved it again, and one for a used observer waited forever | Review | The request names the generation that it replaces |
| Names were reused (`s0-d`, the highest `spare-N`), so a retired machine's certificate could stand for a later voter | Review | A name contains the voter's generation or the topology's version |
| If the topology skipped a generation, that machine stayed listed as an observer | `MoveSimulationTest`, 7 of 40 seeds | A move waits until the topology has the voter's current generation |
| A former spare that lost its disk waited forever; `replace-node` restarted a moved local node under its old name; HAProxy and `rolling-restart` used the id instead of the machine's name | Review | |

Fencing on the applying thread for `replace-node` too was tried: a replaced leader then cannot tell its followers of the commit, and the command fails once. So only moves do it.

## Tests

`MoveSimulationTest` runs the agent, the guard and the store on a model of Raft and recovery, with kills, restarts, pauses, partitions and full disks during concurrent moves. Without the compare-and-set, 4 of 40 seeds have two recovering voters.
`MoveIT` (`-Plong`, `-Dmove.cases=REGEX`) sends SIGKILL or SIGSTOP to each of five participants at three steps, under a load that checks the event sequence and read-backs.
A quarantine during a move was tried once, with a prepared XA transaction: the command waited for its commit and the repair, and the row survived all three moves.
Not tested: partitions of real processes, the history checker, and a move of 8 GiB at peak load.

## Open

If the primary is lost for good between the commit and the end of the new machine's recovery, `replace-node` leaves two recovering voters, and the log forks without `--accept-data-loss`.
That loses a write only if the third voter and the observer both lack it, and the fenced machine still has it on disk. This is from reading the code; no test shows it.

Replacing a lost machine without an operator is not built.
