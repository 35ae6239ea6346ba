# After a fork, a backup's token was invalid

**Found by** the independent tester of the operator's tools: `operations/backup_token_is_invalid_after_fork.py`.

**Symptom.** After `cluster stop`, `cluster start` and a write, the `source.token` of a new backup gave `INVALID_TOKEN` on every node, although nothing was lost.

**Cause.** `backup` combined the current position with the id of the first history. No other code builds a token from that id.

**Fix.** It takes the id of the history that the data follows, from `tidemark.history`.

**Test.** `BackupIT.tokenOfABackupIsValidAfterAFork`.

**Cost.** None. Earlier manifests keep their token; `restore` does not use it.
