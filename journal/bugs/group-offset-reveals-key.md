# A group's offset revealed a key of a forbidden table

**Found by** the independent tester of the clients (`group_list_reveals_keys_of_other_table.py`).

**How it showed.** After a group's API key was revoked, a key for another table listed the group. Its offset was a snapshot cursor, which held a customer's email address.

**Cause.** Any key may list or join a group without an active key, and a cursor holds the last delivered primary key.

**Fix.** In each status for a key that may not read the cursor's table, the cursor is at that table's start. Hiding such groups from the list was rejected, because a heartbeat returns the offset too.
Returning only the cursor's token was rejected, because a member would then skip the rest of the snapshot.

**Test.** `SnapshotIsolationIT.listedOffsetHasNoKeyOfAForbiddenTable`.

**Limit.** The cursor still shows table names and row counts.
