# The committed log as a replication source

## Problem

After adoption, Debezium, `mysqlbinlog` and reporting replicas were refused, because a holder of `REPLICATION SLAVE` can acknowledge commits.
The replica feed cannot serve them: it sends before the event gate, and its bytes depend on the local quarantines.

## Options

Only the chosen ones were built, unless a result is given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who checks the password | The node, which needs RSA, a cache of passwords and an SQL account to run snapshots | The local MySQL, through a relayed login from a source address that only this role's logins have. A dropped account or an offline server then also ends the stream |
| How SQL passes | Two byte pumps, which cannot tell whether a transaction is open | One thread that finds the end of each response. Binlog statements become a `SELECT` of constants, so no result set is encoded here |
| The port | A sixth one for every node breaks the layout of local and released clusters | An optional one. Without it, another loopback address with the feed's port number |
| `FLUSH TABLES WITH READ LOCK` | The real one stops the applier, whose node kills the holder after 1 s, and its privilege would also work on a primary | A read view at an exact position, opened under a hold of the feed gate |
| A reader of a discarded history | Refusing everyone beyond a fork refuses all after `cluster stop`. A marker that exists only in the stream is missing from backups | The new primary commits an empty transaction with a GTID from the history id. A reader without it must have nothing beyond the fork |
| A quarantine that the log does not explain | Its record is a command with an earlier position, which a live reader has passed and a reconnecting one never crosses | A second marker GTID, at which every reader stops |
| Row images | One form for all readers. With full images a stock replica silently differed in 2 of 54 SQL cases, because it recomputed stored columns. Debezium needs full images | The feed's forms for a reader that sets `@replica_uuid`, and full images for others |

Of the 54 cases, 51 now give equal rows on a stock replica, and 3 stop its applier with an error.

## Wrong guesses

- `mysqlbinlog` printed nothing and exited with 0. It announces the checksum `NONE`, so it read the first rotate event's checksum as part of the file name.
- Debezium sets the isolation level after taking its lock, which the emulated lock's transaction refused.
- A fourth case stopped only because the replica lacked `disabled_storage_engines`, and so created a MyISAM table.
- The first timing had a replica receive 37,000 to 42,000 tx/s against 90,000 from MySQL. Test clusters run without the optimizing compiler; with it the two are about equal.

## What stands in the way

A bare client reads half as fast as from MySQL, which copies its file. Each transaction is opened three times, analyzed, and checksummed again; that was not profiled.
At first, a replica that restarted during a quarantine forgot since when it had had it, so its end counted as unexplained and stopped all readers. It now stores that position
in a file of its own, at one more durable write per change of the marks. The marks' file could not hold it: clones and earlier releases read that format.
