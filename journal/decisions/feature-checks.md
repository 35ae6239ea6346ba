# Recorded checks of selections, tokens, binlog readers, group controls and moves

## Problem

These features had tests of chosen cases, and no record of what their clients get while nodes fail under load. No fault profile used TLS, so none had a compressed frame.
[promises.md](../promises.md#additions-since-e2265c8d) lists what they promise. A model that wrote none of them wrote this check.

## Design

| Option | Result |
| --- | --- |
| New records in `HistoryChecker` | Rejected. Its rows are digests, so it cannot filter or project them, and its per-node clients keep the addresses of the start, which a move changes |
| A table and a checker of their own, beside the profile's load (`FeatureLoad`) | Chosen. It also runs alone in `MoveFaultIT` |
| The product's `RowPredicate` or `DumpClient` as the reference | Rejected: they would share its faults. `FeatureView` filters text maps, and the binlog reader is Debezium's client |

The reference is not a stream. Each transaction inserts its id into a table, and its rows are a function of that id. The unfiltered stream must equal the replay of the writes that SQL shows at the end.

A move drops the `raft_addresses` of the moved voter, so the proxies cannot partition the new machine during its own move. `MoveFaultIT` renews the proxies afterwards, and it can be partitioned from then on.

## Can the checks fail?

`FeatureCheckerTest` corrupts a valid history for each check. One build with five mechanisms removed ran five pauses of the primary:

| Removed | Violations |
| --- | --- |
| The quorum's confirmation of a current token | 1 current token, from the resumed primary |
| The comparison of schemas for "unchanged" | 3,529 reads, which had only the held event's columns |
| `changed` | 3 streams |
| The pause of a group | 2 pauses, and 1 comparison of handled events |
| Resuming after the reader's GTIDs: some connections repeated a transaction | 17 binlog records |

## Runs

All had 6 cores of a loaded machine, and no `disk-*` fault. The counts add the profile's load and the feature load. Writes of the feature load include the few that failed.

| Run | Faults | Writes | Events | Reads | Current tokens | Binlog transactions | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `features`, seed 1, three chosen faults | 3 | 24,078 | 343,525 | 188,671 | 2,587 | 24,106 | 0 |
| `features`, seed 2 | 20 | 103,396 | 1,601,310 | 937,338 | 23,231 | 182,393 | 0 |
| `features`, seed 3, gateways, observers and long partitions | 18 | 89,388 | 1,410,878 | 876,157 | 22,656 | 166,229 | 0 |
| `features`, seed 4, at dd7a80df | 14 | | | | | | Failed without a verdict |
| The same at 0ba2a355, with the fix below | 14 | 74,359 | 1,194,428 | 761,899 | 20,336 | 138,811 | 0 |
| `MoveFaultIT`, seed 1 | 8 moves | 14,247 | 493,852 | 429,507 | 25,513 | 28,500 | 0 |
| `MoveFaultIT`, seed 2 | 8 moves | 13,927 | 494,677 | 428,847 | 25,080 | 27,850 | 0 |
| `MoveFaultIT`, seed 3, at dd7a80df | 4 moves | 5,685 | 199,086 | 173,814 | 10,295 | 11,358 | 0 |

The failure was the harness's. `NodeHttp` disconnects a request whose headers are late, and `HttpURLConnection` then threw a `NullPointerException`. That ended a recorded stream, which the run then waited for. It is now an `IOException`.
The profile's whole plan has not run.

## Open

From reading the code, with no test: `BinlogDump` tells a reader that its transactions were discarded if the node still lacks them after 6 s and has applied a leader's message in the last 5 s. A node that catches up after a partition at that moment could say so wrongly. The reader would stop, and get no wrong data.
