# Gateway pools

## Problem

In the model, only gateways with a way around the slow ones stayed within twice the floor. But each gateway decoded all 48 shards, consumers had to list gateways in their files, and nothing kept a
consumer's bytes in its zone. Each gateway also held the admin key, and polled every shard for keys with four requests every 2 s: about 10,000 requests/s for 108 gateways, by count.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Which gateways register? | All; those with `--shards` or `--zone` | The latter. An existing gateway in another data center would otherwise get every upgraded client |
| How do they enter the topology? | Each by compare-and-set; heartbeats that the home leader batches | Heartbeats, with at most one version a second. 108 writers of one register would retry quadratically |
| Who knows that one is dead? | The log; leases in the leader's memory | Leases of 10 s. A new leader grants every listed gateway a whole one, and a paused leader's clock does not count the pause. Heartbeats never reach the log |
| A leader that gateways cannot reach would remove them all | Stop expiring when most are silent; followers forward heartbeats | Forwarding. Suspended expiry also keeps a sole dead gateway, and only delays the removal of all |
| Two processes with one id | Last heartbeat wins; the holder keeps it | The holder, until it has been silent for 6 s. Otherwise the topology would alternate every second |
| What is a pool to the client? | The declared sets; the shards that have the same gateways | The latter, which needs no rule for overlapping sets |
| A new client | Starts on the nodes and moves; waits for the topology | It connects to two shards' nodes, and waits at most 2 s for their first notice. Otherwise 300 consumers would open 43,200 connections to nodes and begin their replays there |
| A gateway rejects a key, or finds a row too large | Fail; the nodes decide | The nodes, for discovered pools. A program that worked must not fail because an operator has added gateways, which learn of a key up to 2 s later |
| Waits for a token | Through the gateway; at the nodes | At the nodes. A gateway only forwards them |
| The gateways' key | A stored, revocable key; derived from the admin key | Derived, so that it needs no log entry or upgrade step. It cannot be revoked for one machine |
| A gateway's replica | Balance slowly towards its zone; start there | Start there. With 18 gateways on each replica, the balancing rule's time constant for a swap is about 200 s, by calculation. Ordinary clients start at random, because they may all be in one zone |
| HTTP on gateways | A client of the gateway's own listener; the nodes' handlers over `LocalShards` | The handlers. A loopback hop would decode and encode every event for each subscriber |

Key polls now go to the gateway's own shards and to the known primary: 16 requests/s for a set of 16.

## Spreading

`PoolBalanceTest` runs the production classes for one zone's 100 consumers and 12 gateways, whose mean is 16.7 streams. A consumer is connected to three of them, so it compares only those.
The figures are the most and fewest streams on a gateway, for single seeds.

| Case | Exchange a standby 8 s after each move | Also: sample a less busy standby at once, and exchange a useless one every 5 s |
| --- | --- | --- |
| At the start, three seeds | 25 and 9; 27 and 12; 24 and 7 | The same |
| After 40 s | 20 and 12; 24 and 13; 22 and 12 | 19 and 14; 20 and 15; 21 and 13 |
| A whole zone returns: its streams after 10 and 30 s, of 200 | 0, 37 | 81, 185 |
| 3 gateways grow to 12: the busiest after 30 and 80 s | 69, 32 | 36, 22 |

**A wrong guess:** that a standby can show within 8 s that it is as fast. It needs seven samples, and three standbys share one probe a second, so the exchange removed it first.
The two changes of the second column were not measured separately. In the steady state a consumer reconnects about once a minute.

## Returning to an incomplete pool

The first gateway of a pool got all consumers of its zone: from the replicas within 10 s, and from other zones with a time constant of 8 s. No client knows a gateway's capacity,
so a remote gateway's client count, times 1.2, stands for it. The rate of returns is scaled by the pool's size relative to the largest zone's, s.
The figures are the most streams on one gateway in `PoolBalanceTest`, for 100 busy consumers and three seeds; the final share is 8.3. One gateway runs alone for 40 s, and then one more appears every 3 s.

| Rate beyond that capacity | One gateway | While the pool grows | Outcome |
| --- | --- | --- | --- |
| Before: 1, and no scaling | 93, 98, 95 | Not reached | |
| s² / 4 | At most 25 | 27 in one seed | A complete pool still lacked a stream after 120 s |
| s³ | 16, 17, 17 | 35, 29, 34 | Consumers were still connected to the first three gateways when s reached 1 |
| s³, and 0 for 20 s after the pool has grown | 16, 17, 16 | 18, 19, 18 | Chosen. A pool that stays at half the size still gets all of its consumers |

A client on the replicas draws every 2 to 10 s, with a probability of three per gateway over its replica's client count, times the gateway's advertised headroom. That rule has a test with mock servers, but no measurement.

A client that only reads stayed on gateways that were all cut off from its shard, because they let its reads wait. They now refuse, as a node without a leader does, and a read that all refuse counts as a refused stream does.
A consumer below 1,000 events a second also kept a remote gateway for ever if its zone had only one, because it never exchanged its active and second gateway.

## Faults

The campaign's profile `pools` did not reach its first fault on four cores at 200 tx/s, so it ran at 30 tx/s. Seven faults gave no wrong answer, but with all gateways frozen, consumers reached the replicas
only after 5.7 s: the 2 s of the fallback began after the 3 s in which a silent server still counts as slow. They now begin when no gateway responds.

## Open

- New consumers [avoid a small pool](starved-fan-out.md#restarts) only if another zone has a larger one.
- A client keeps its idle connections to the nodes after a fallback.
- A gateway's live subscriptions are at one replica each, so its consumers see that replica's pauses until it moves.
