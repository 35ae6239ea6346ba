# `backup` certified a replaced machine's data as current

**Found by** the independent tester of the operator's tools (`backup_certifies_replaced_machine.py`).

**Symptom.** A replaced machine returned and ran its scheduled `backup` with the current `cluster.yaml`. The manifest had the current position and
`may_be_stale: false`, but the copy lacked all writes since the replacement.

**Cause.** The command took the status from the node's configured host and copied the server on 127.0.0.1, without comparing the two.

**Fix.** The status has `mysql_uuid`, and `backup` refuses a local server with another `server_uuid`, also with `--allow-stale`, because the position would be wrong.
No other command connects to a node's local MySQL. `restore` and `adopt` start their own server in an empty directory, and the `cluster` commands and
`replace-node` touch data directories only in a local cluster.

The independent tester of the fix showed that two machines have one UUID if the new one started on a copy of the old one's data instead of the documented
empty directory. So `backup` also compares `mysql_pid` with the local `mysqld.pid`.

**Limit.** Two containers can have equal process ids. They pass if they also share a UUID, or if the node runs an earlier release, which reports none.

**Tests.** `BackupIT.refusesALocalServerThatIsNotTheReportingNodes` and `refusesAnotherProcessWithTheReportedUuid`.

**Cost.** One more status field, which earlier releases ignore.
