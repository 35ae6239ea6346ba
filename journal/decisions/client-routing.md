# Choosing a replica, and hedged reads

## Problem

A consumer must be served again within 1 s of its replica dying, freezing or lagging, without loading
the primary. A 200 ms stall, or a shard that is slow on every copy, must not set 300 clients reconnecting.

## Detecting a bad replica

| Option | Result |
| --- | --- |
| Connect to one replica, and reconnect on failure | Rejected: 150 TLS handshakes would reach the survivor just as its load doubles. The client keeps all three connections, and nodes push role changes over them. The writers' data source uses the same pushes instead of polling health endpoints |
| Leave a replica after a slow read | Rejected: a long DDL or a token from the future is slow everywhere, and clients would end up on the primary. A node counts as lagging only when another node served what it did not |
| Time out silence by the system clock | Rejected: the client's own pause would condemn all 144 nodes. The failure detector's clock advances at most 50 ms per tick |

**A wrong guess:** pings and blocked reads would reveal every bad replica. The fault tests showed a replica
that was cut off from its peers, answered pings and had no blocked read. Its stream looked idle, and events
paused for 3,778 ms, until the node closed it. Now a stream that is idle for 250 ms asks the other replica
for its visible position, and then asks its own replica to reach that position. The same scenarios gave
529 to 543 ms in ten of ten full, one-way and flapping partitions. An idle shard pays four small
requests per client-second, and a busy one nothing.

## Hedged reads

`experiments/client-routing/HedgedReads.java` runs eight clients per hedge delay side by side, on one
shard at 1,458 tx/s. Figures are the p99 of the read alone in ms, for each of three runs. "Stalls" pauses
one replica's MySQL for 100 ms each second.

The first version sent each overdue read to the other replica, with a budget of 10% of reads. It ran
beside 252 other consumers (`run.sh`) on a 32-core virtual machine. Runs 1 and 3 had about three cores
of CPU steal, and run 2 about one.

| Hedge delay | Undisturbed | Stalls |
| --- | --- | --- |
| 2 ms | 114, 6.3, 22 | 93, 72, 52 |
| 5 ms | 104, 7.2, 16 | 74, 8.6, 88 |
| 10 ms | 105, 8.9, 16 | 49, 15, 77 |
| 20 ms | 84, 9.8, 23 | 34, 29, 66 |
| 50 ms | 83, 11, 23 | 70, 71, 64 |
| none | 100, 9.3, 21 | 100, 92, 84 |

Shorter delays were expected to be better throughout, and were not. The likely cause is the budget: ordinary
jitter spends it, and a stall needs a hedge for every read. The second version sends *new* reads straight to
the replica whose hedge won, until the slow one answers. Both versions ran at the same time against one
cluster, with one other consumer, on a busy shared machine, with stalls:

| Hedge delay | Hedge each read | Also redirect new reads |
| --- | --- | --- |
| 5 ms | 90, 42, 57 | 18, 13, 9.7 |
| 20 ms | 66, 44, 50 | 29, 28, 27 |
| none | 115, 83, 104 | 111, 99, 104 |

The default was 20 ms although 5 ms wins here. A loaded node paces its flushes, so an ordinary read can take
several milliseconds. A delay in that range would send a packet to the second replica on every tick, and
packets are the fleet's limit. That cost was not measured. Lower the delay where replicas have spare
capacity. In the undisturbed runs, no delay moved p99 by more than the difference between runs.

## Herding

On separate machines with 300 consumers, the reads' p99 was 30 to 50 ms, above the 20 ms hedge delay. 7% of reads were
duplicated, and one replica sent 219 MB/s while its peer sent 33. All clients had the same thresholds, so they left
together, and then stayed away for 5 to 30 s.

The hedge delay is now 100 ms with a budget of 5%, each client draws its lag threshold from 250 to 500 ms, and clients
return ten times sooner after a short, isolated outage. These were measured together. Subscriptions on a paused replica
and its peer, one run each on loopback:

| Time | Before | After |
| --- | --- | --- |
| Start | 145 / 155 | 162 / 138 |
| 4 s after a 300 ms pause | 81 / 219 | 162 / 138 |
| Just after an 800 ms pause | 0 / 300 | 0 / 300 |
| 4 s later | 6 / 294 | 162 / 138 |

The run's p99 did not improve (202 ms before, 299 after), because one replica can carry this load on loopback. The cost:
when a replica freezes, the slowest consumer's events pause for about 640 ms instead of 300. overload-recovery.md removes most of that cost.

After a replica was killed and restarted, the split went from 0 / 300 to 167 / 133 in about 30 s, with no read on the primary.
