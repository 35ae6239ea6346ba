# A node that missed a fork served the discarded writes

**Found by** the independent tester of failovers.

**How it showed.** A primary restarted with an old disk, and after `force-recover` assigned the lost GTIDs again. The third node returned, became a
replica, kept five discarded rows and answered `null` for five new ones.

**Cause.** Only GTIDs tied the MySQL data to the log, and they were equal. Raft overwrote the node's entries without an error, because a restarted node
has applied only up to its checkpoint.

**Fix.** `tidemark.history` in the MySQL directory records the history and term in which the data was verified, and follows each fork. Data of an earlier
history must lie within the log's prefix up to that fork; otherwise it is preserved and replaced. A clone's donor must report the current history.
The log is protected separately; see bug-discarded-writes-deleted.md.

| Rejected option | Reason |
| --- | --- |
| A new `server_uuid` at each fork | Avoids the reuse, but needs a restart of the new primary, and does not tell that the old data must be kept. |
| Clone every node that missed a fork | Each restart of a whole shard forks, mostly without a loss. |
| Only stop in Raft | The log can be corrupt or deleted while the MySQL data stays. |

**Test.** `ReturningNodeIT`.

**Cost.** One more small file, written at each start and fork. Data that an earlier release ran last has no such file, and is checked by its log and GTIDs only.
