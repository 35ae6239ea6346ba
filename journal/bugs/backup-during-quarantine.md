# A backup held a quarantined table

Found by the independent tester of the operator's tools. DDL quarantined a table of a replica during its backup, and the repair ended while MySQL still copied the
redo log. `backup` succeeded, and the restored shard had values that the primary never had.

The command looked at the quarantined tables only before and after the copy. The status now has `quarantine_release_count`, and a change of it fails the backup,
or sets `may_be_stale` under `--allow-stale`. Polling during the copy was rejected, because a quarantine can be shorter than any interval.

Test: `BackupIT.refusesACopyDuringWhichAQuarantineBeganAndEnded`. Cost: a replica's backup must be repeated if any of its tables was quarantined meanwhile.
