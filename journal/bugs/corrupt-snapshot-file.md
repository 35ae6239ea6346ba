# A corrupt file of the log's base was never repaired

**Found by** reading the code; a test then reproduced both cases.

**How it showed.** A follower beyond the retention failed to install the leader's corrupt checkpoint again and again. A corrupt `.prepared` file was
copied to the follower and stayed on both.

**Cause.** Only a start examined checkpoints, and nothing repaired a prepared file.

**Fix.** A node verifies such a file before it sends or reads it, and opens its log again if it is corrupt. That drops the checkpoint, or the prepared file
and with it the log, which the peers then send. A new checksum in the prepared file was rejected: its events have their own, and older peers read the file.

**Test.** `RaftConsensusIT.rebuildsFollowerAlthoughLeadersSnapshotIsCorrupt`.

**Cost.** A prepared file is read twice, and a leader with a corrupt one steps down.
