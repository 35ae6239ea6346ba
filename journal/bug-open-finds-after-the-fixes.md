# Open bugs that the testers of the fixes found

Each repeated on the real programs, and has a script in `integration-tests/scripts`. No fix has been tried.

| Finder | Bug and script | Cause |
| --- | --- | --- |
| The independent tester of consumers | The first connection to a paused replica waits 6 s: `first_replica_connection_waits_for_paused_mysql.py` | `ReplicaMonitor` suspends its timeout until a replica's first connection |
| The independent tester of reads | A partition comment with a line of `)` stops both appliers: `ddl_text_escapes_replica_safeguards.py` | `CreateTableReader` probably inserts `START TRANSACTION` into the comment |
