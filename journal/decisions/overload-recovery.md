# Recovering on a saturated link

## Problem

In the fleet, shards that had lost a node still had a p99 above 1 s after 20 to 30 s, and one consumer had a p99 of 14 s with no fault.
A frozen replica paused its consumers for 620 ms.

## Roofline

300 keys-only consumers need 186 MB/s, or 178 in the larger batches of a backlog. A link of 200 MB/s therefore clears 0.12 s of backlog
a second, and a failover's 1.3 s in 11 s. A link below 178 MB/s clears nothing until a second one helps.

## Losing a node

`experiments/overload-recovery/run_scenario.py` limits each node's link with HTB in a network namespace, with the fleet's MTU, CUBIC and a queue of 50 ms.
The primary is frozen, killed and started 6 s later. Single runs with 300 consumers:

| Link, MB/s | Until p99 is below 100 ms: before, after | The node serves again after | Bytes per event |
| --- | --- | --- | --- |
| 200 | 15 s, 12 s | 16 s, 15 s | 418, 419 |
| 186 | 17 s, 17 s | 15 s, 15 s | 419, 419 |
| 172 | 20 s, 17 s | 18 s, 15 s | 426, 433 |

At 220 MB/s, the old build recovered from a killed replica in 1 s and from a killed primary in 3 s.

- **The backlog drains at the roofline.** At 172 MB/s it grows instead, and p99 stays above 1 s as in the fleet.
- **A wrong guess:** that hedges, retries and discarded windows waste the link. They cost at most 4%.
- **Consumers returned slowly.** They waited 5 to 30 s for the recovered replica even while behind. Now one whose events are over 250 ms old waits
  a tenth of that. At 172 MB/s, the recovered replica sent 61 MB/s in its second second, against 33. The times above show no gain beyond the difference
  in the restarts. With 60 consumers and 40 MB/s, it had half of the traffic 6 s after its first bytes, against 14% after 19 s.
- **The primary relieves a full queue.** Once the link drops packets, some connections are silent for 0.6 s, and their clients use the primary
  for a few seconds. Doing that deliberately would double the bandwidth, but the primary is reserved for commits, so it was not tried.

The delay stays long for live consumers, whom a cold replica would only slow down.

## A frozen replica

An idle stream already asked the other replica for its position after 250 ms, but then waited for its own replica's ping timeout. It now leaves if
that replica stays silent for another 50 ms and two of the peer's round trips. In five freezes, the median pause went from 618 to 329 ms, and the
worst from 621 to 468. A stall of 200 ms still moves nobody. The cost is that one of 350 ms moves most of a replica's clients for up to 3 s.

## A slow consumer

**No lasting equilibrium was found**, and the fleet's consumer remains unexplained. One I/O thread read 48 streams, which need 31 MB/s. Single runs on a busy machine:

| Condition | Result |
| --- | --- |
| A pause of 3 s | Live again within 2 s |
| A pause of 6 s, 60 MB/s, little CPU | At most 9.5 s behind, and live about 10 s after the pause |
| A pause of 3 s, 40 MB/s, starved of CPU from its start (five runs) | The slowest stream fell 37 to 53 s behind. Every event arrived, but the load ended before the backlog did |

- A read-back takes about 1.4 times as many Java samples in a backlog, and 9% of them are the scan of pending requests. A consumer with little
  spare CPU therefore recovers slowly.
- Streams share a link by bytes. The one stream with rows fell twice as far behind as the keys-only ones, and recovered last. It is 2% of such a
  consumer's events, so it sets the p99. The fleet had 48 such consumers.
- With an MTU of 60,000 and a queue of 33 packets, TCP backed off up to six times. 13 connections reached the client's 10 s timeout, and moves
  wasted 25% of the bytes. With an MTU of 1,500 or a longer queue there was no timeout and at most 2% of waste. One such stall would give a latency near 14 s.
