# Empty nodes could not clone a copy that had missed a password rotation

**Found by** the independent tester of the operator's tools (`lost_rotation_blocks_rebuild.py`).

**Symptom.** One node was down during `passwords rotate`, and the other two then lost their disks. Every clone failed with error 1045, so the shard never had a primary.

**Cause.** At its start, a node gave the `node_password` of `secrets.yaml` only to `tidemark_node`. `tidemark_clone` waited for a log entry that was lost.

**Fix.** The start sets the password of both accounts. The application's password is replicated data, and its rotation is lost like any other write
that only the two lost disks had. With a primary, the operator can repeat the rotation, and the script now does so before its final write.

**Test.** `MysqlStartupIT.dataFromBeforeARotationAcceptsTheCurrentClonePassword`.

**Cost.** Until such a copy has applied the rotation, it refuses the clone of a peer that still runs with the old password.
