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
