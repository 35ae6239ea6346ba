# `replace-node` lost an acknowledged write without `--accept-data-loss`

**Found by** reading the code, and reproduced. One replica was down during a write, and the other then lost its disk. `replace-node` of the stopped primary succeeded, the log forked, and the write remained only on the fenced disk.
The last step of a move leaves the same state.

**Cause.** The command checked the peers of a running node only. A replacement is an empty disk, and the recovery rule forks beside a second one.

**Fix.** Without the flag, both peers must serve and the shard must have a primary, for up to 30 s. A serving node has recovered its log. The primary excludes a moved voter's previous machine, which serves until it learns of the move.

| Rejected | Why |
| --- | --- |
| Refusing only beside a peer that is recovering its log | A peer that is down can return empty, and a status does not tell log recovery from a start of MySQL |
| Refusing the fork in the nodes | Two lost disks must be able to start empty without a command, and their writes are gone either way |

**Cost.** A lost machine beside a rebooted one needs the flag, although a reboot rarely loses a write. So does one beside a peer that is still cloning, unless the operator waits.

`nodes promote` needs no such change. It always requires the flag, and refuses while any observer or another shard's node reaches a voter. It cannot tell a lost voter from one that none of them reaches.

**Test.** `LostVoterIT`.
