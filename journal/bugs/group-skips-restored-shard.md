# A group skipped the events of a restored and trimmed shard 0

**Found by** the independent tester of the clients. A member at `latest` returned while the other shards were down. It stored the end of shard 0 instead of failing with `POSITION_EXPIRED`.

**Cause.** `history.restored` is false once the log is trimmed, so the member took shard 0 for the oldest log, and the group for new.

**Fix.** The status also has `from_backup`, which never changes. A member waits for all shards up to the first one without it.
Changing `restored` itself was rejected: after a restore of all shards, earlier clients could never again start a group at `latest`.

**Tests.** `OffsetResolverTest.trimmedLogStillReportsItsRestore` and `GroupOriginTest.restoredAndTrimmedShardDoesNotDecideAlone`.

**Cost.** Once shard 0 was restored, a new group at `latest` also needs shard 1. Java members need the new client.
