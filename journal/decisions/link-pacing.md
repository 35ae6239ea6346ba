# Pacing by the link's delay

## Problem

[Flush pacing](flush-pacing.md) counted only CPU time. On separate machines a replica's link is limited in packets, and the quorum shares it: its round trip was 2 ms at 28,000 packets/s
and 12 ms at 54,000. One fixed interval cannot serve both cases. Loopback needs 5 ms or less, and the model of the fleet was best at 25 ms for 150 consumers and at 2 ms for a dozen gateways.
The same links have 1 to 4 ms of delay when idle, which varies with the host, so high delay alone does not show that we cause it.

## Roofline

A delivery takes four packets: the events, the reads, the results and one pure ACK. N consumers on a link of C packets/s therefore need an interval of 4N / C, which is 15 ms for 150 consumers at 40,000.
An event waits for half of that on average. A delivery whose events share the packet of the previous results takes two.

By our reading of Linux, the consumer sends the pure ACK when its program reads a second small segment without having written, here the events after the results. No socket option prevents that.
Credit already shares the packet of the reads, clients ping only a silent server, and a gateway writes the frames of all of a connection's shards at once.

## The signal

| Option | Verdict |
| --- | --- |
| `TCP_INFO` | The ACK of the results is delayed until the next events, so the estimate would contain the interval itself. Used only for HTTP streams, whose peer never writes. Not measured |
| From an `EVENTS` write to the next read | Not built. Gateways and many consumers do not read back, and an unrelated read gives a minimum near zero |
| A new probe frame | Released clients would give no samples |
| Repeating `CAPABILITIES` (chosen) | Every client that negotiates answers it on its event loop. It shares the packet of the events, and its answer that of the reads |

## The controller

We considered an interval proportional to the delay, as in Copa, and a continuous dither. The first stretches for any foreign delay. The second spends half of its time beyond the link's limit.
Neither was built. `LinkLimit` instead runs an experiment when the delay is high: a longer interval, and then the previous one again.

`LinkSimulation` runs the production classes against one queue for both directions. These failures shaped them:

| Failure | Cause | Change |
| --- | --- | --- |
| Under jitter alone, 1.7 ms became 4.7 | Windows of 24 samples differ by chance | The trial's median must beat the others' lower tercile |
| 300 consumers stayed at 17 ms with a queue of 21 ms | Shared packets are paced by the round trip, so a trial of 1.5 times the interval removed few | The trial starts from twice the round trip or the delay |
| A trial showed no gain | Connections that opened during the congestion had too high a minimum | Negative delays count, and the drain time follows the round trip |
| The link stayed congested for seconds | One window of control ended before the queue had refilled. Three windows accepted bursts of noise | The control lasts while the delay rises |
| A wrong rejection cost 10 s | A fixed pause between trials | A backoff from 1 to 8 s |
| Three packets per delivery where two would do | After a shared packet, arriving events started a separate write half an interval later | That write waits for a whole interval |
| With two slow consumers, the thread never became idle | Each one's skipped turn requested a round for the other | A current sink takes its turn without a poll |

Simulated results of the second version, with a slightly faster decay than the final one, as means of five seeds over 60 s, in ms. The queue is what a Raft packet meets. The round trip is 1 to 2 ms.

| Link | Consumers | Interval | Queue p99 | From the event to its result, p50 / p99 |
| --- | --- | --- | --- | --- |
| 40,000 packets/s, where 15 ms saturates it | 150 | 19 | 1.6 | 14 / 25 |
| The same; the first version, limited to 10 ms as before (two seeds) | 150 | | 80 | 245 / 285 |
| A delay that grows with the fourth power of the rate | 150 | 20 | 1.4 | 15 / 27 |
| Unlimited, with bursts of foreign jitter | 12 | 2.0, against 1.7 without | 0 | 3.5 / 29 |

## Real sockets

`experiments/link-pacing/run_shard.py`: one shard in network namespaces, 300 tx/s, and 40 consumers of `e2265c8d`. Both replicas' links are limited. Two alternating runs of the first version
on four cores of a busy machine; the median second's p50 / p99 in ms.

| Packets/s | Nodes | Commit | Read-back | Interval |
| --- | --- | --- | --- | --- |
| 6,000 | `e2265c8d` | 24 / 48, 24 / 41 | 942 / 1,065, 643 / 725 | |
| 6,000 | The controller | 12 / 34, 6 / 15 | 34 / 64, 24 / 41 | 11 to 26 |
| 4,000 | `e2265c8d` | 37 / 67, 40 / 70 | 1,368 / 1,565, 1,098 / 1,229 | |
| 4,000 | The controller | 12 / 25, 6 / 15 | 41 / 75, 34 / 59 | 25 to 48 |

When the limit ended and 10 ms of foreign delay began, the interval returned to 2 ms within 10 s and stayed there.

## A twelfth of the fleet

The first version ran with compact frames, so its share of the gain is not isolated. Direct read-backs took 24 / 92 beside the model's 22 / 49, and commits 8.5 at p50. In the same cluster `e2265c8d` had 30 at p50, and 12 for commits.

Our guess of a sharp limit was wrong. From idle to 70,000 packets/s, the round trip of the three best replicas rose from 1.3 to 2.0 ms to 2.1 to 3.7. That of the worst doubled by 40,000. The interval swung between 5 and 25 ms, with
jumps to 50: it kept a whole trial's interval, and then fell by a quarter each second. The second version steps by three times the measured gain, and decays slowly after a repeated stretch.
In a simulation fitted to those links, the p99 fell from 51 to 46 ms on the noisiest and from 27 to 26 on an ordinary one. It has not run on separate machines.

Gateways with 33 consumers chose 3 ms, and took about 2.4 packets per delivery. They used 0.96 cores against 0.67 for `e2265c8d`, which waits longer and has the old frames.

## Slow consumers

Consumer machines that were short of CPU made the fleet's tail. A connection's delay above that of the others, as the median of five samples, is now its own interval.
We simulated one consumer of 12 that needs 3 ms per packet:

| Own interval | Its p50 / p99, ms |
| --- | --- |
| None | 95 / 108 |
| The excess delay | 43 / 110 |
| The same, shrinking by at most a fifth per sample; a tenth (0.15 was chosen) | 19 / 101; 13 / 76 |

It oscillates, so the tail gains little. It cannot help a consumer that lacks the CPU for the events themselves.

## Loopback

`bench --workload single-row --key-skew 0.6`, JDK 25, 10 s, three alternating runs of `e2e22837` without and with the controller. The host withheld 1 to 2.5 of 32 cores, so commits varied, and the difference of the two p50s is the fairest figure.

| Consumers | Pacing | Read-back p50, ms | The median second's p99 | p50 minus the commit's | Cores of both replica nodes |
| --- | --- | --- | --- | --- | --- |
| 300 | By CPU time | 8.6, 8.3, 10.2 | 15.0, 13.1, 19.6 | 4.6, 4.5, 5.0 | 4.6, 4.5, 4.6 |
| 300 | The controller | 7.3, 7.3, 7.3 | 12.7, 15.5, 13.3 | 4.2, 4.2, 4.4 | 4.5, 4.4, 4.4 |
| 60 | By CPU time | 12.3, 6.4, 7.3 | 21.0, 11.6, 11.3 | 5.0, 3.6, 3.8 | 2.5, 2.5, 2.4 |
| 60 | The controller | 6.9, 5.0, 4.8 | 13.6, 9.8, 9.4 | 2.7, 2.3, 2.4 | 3.0, 2.8, 2.6 |

With 300 consumers the interval stays near 5 ms. With 60 it is 2.7 ms, which buys 1.3 ms for 0.3 cores.

Sending up to half an interval early when events arrive replaced `JitterCompensator`: both spare a late commit the wait for its round. A prototype of it had gained 1.1 to 1.8 ms at p50 with a round trip of 3 ms.
We did not measure it, the spreading or the shared packets by themselves on real sockets. In the simulation, 12 consumers take 4.0 packets per delivery at a round trip of 0.2 ms, under 2.2 at 1.5 ms, and 3.0 at 2 ms.

## Not built

Holding results for the next events would always give two packets per delivery, and so half the interval. The longest wait would be the same, the mean wait half as long again, and unrelated reads would wait too.
