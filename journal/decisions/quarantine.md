# Quarantining tables

## Problem

The only cure for an applier error was a clone. After `DELETE orders, items ...` with a cascade and SIGKILL to the primary's `mysqld`,
all three copies had to apply that entry, all failed with error 1032, and none could be a donor. The shard had no primary 45 s later.

## Where the marks live

| Option | For | Against |
| --- | --- | --- |
| Replicated state in the log | One set; survives clones by itself | A replica cannot mark without a quorum, nor during a rolling upgrade. It does not say which copy is good. |
| **A file in each data directory** | The feed stores it before it sends the cause. The primary that ran a statement never feeds it, so the good copy is the one without marks, and stops being so if a crash makes it apply the entry. | A clone must fetch its donor's marks. |

Only the second was built. A clone takes the union of the donor's marks before and after the copy. The file omits positions, so a repeated
cause costs no fsync; a start assumes the log's end.

## Protecting the good copy

Checking the target before a switchover leaves a window: the last transactions can hold a cause. Waiting for the target to apply them
would add a status interval to every switchover. Instead the new leader, which applies the whole log anyway, hands leadership to a better
copy. The same rule covers a failover in which only the primary's `mysqld` died. It can delay writes by 15 s, but only while tables are quarantined.

## Finding the failing transaction

A crash names no transaction, and with parallel workers the channel's message names none either. `visible + 1` is only a lower bound, and
skipping by it would discard innocent transactions. So a failure counts only if one transaction was outstanding, and otherwise the
feed sends one at a time. That costs one more restart of the channel, about 100 ms, or one more crash.

The same reason decides step 2: the feed tries omitting each group of tables instead of parsing a table name from a message.

Omitting a failed table from all later transactions would keep a replica current, but a failover would then lose every write to it since.
Never doing so lets a backlog of failing entries take 200 ms each. The feed omits it only for the rest of a backlog with more than eight
failures. The first version also applied that omission to the entry that was trying its other groups, and so lost both tables' rows of that
entry; `QuarantinePolicyTest` found it.

Overlooked at first: a new primary applies log entries a second way, when it prepares XA transactions again. That failed every promotion
in the same manner, and now escalates too.

## Reaching the primary

A new error code needs negotiation, also through gateways. It was unnecessary: clients already try the primary after both replicas return
`UNAVAILABLE`. But they then marked both as lagging and moved all their traffic there. Now only `NOT_VISIBLE_YET` counts as lag.

Median read time on a busy 32-core machine, without the optimizing compiler, last of three rounds; the first was up to 3.2 times slower:

| Table | Java, 1 key | Java, 500 keys | HTTP to a replica, 1 key | 500 keys |
| --- | --- | --- | --- | --- |
| Ordinary | 0.5 ms | 1.2 ms | 1.7 ms | 3.6 ms |
| Quarantined | 1.6 ms | 3.0 ms | 5.2 ms | 5.1 ms |

Remembering the table in the client would save two round trips. It was not built, because a small table's quarantine lasted 0.6 to 0.9 s.

A gateway has no marks. It learns of unlogged rows from the undetermined `cascade` event, which now invalidates a cacheable table.

## Results

Single runs on the same machine:

| Case | Time |
| --- | --- |
| Error 1032 among other writes: first error to quarantine, then to its end | 0.15 s, 0.7 s |
| An entry that no replica can apply, and the primary is killed: first error to a new primary | 0.6 s |
| An entry that crashes the applier: first crash to serving again | 4.2 s |
| The stuck shard above: start of the first upgraded node to a primary, without a quarantine | 7.7 s |

Removing the read path's check makes `QuarantineSimulationTest` fail.
