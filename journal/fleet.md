# Separate machines, and direct connections against gateways

## Problem

The target is 21 million read-backs a second for 5 minutes with a p99 of 25 ms. It was not met. The best result is in docs/sizing.md: 20.8 million a second for 40 s with a p99 of 120 ms, answered by gateways.

## Roofline

- **Commit.** The writer's round trip (2 to 2.7 ms) plus one to two Raft rounds (4.4 ms each), because MySQL's commit stage waits for one group at a time. That gives 7 to 12 ms, and the measured p50 was 10.8 ms. Commit p99 alone was 19 to 54 ms with two consumers, so these machines cannot reach 25 ms end to end.
- **Bytes.** We assumed that packets were the limit. On this network bytes were too: about 250 MB/s per machine, with 1.4 cores spent in the tunnel of a replica that sent about 210 MB/s.

## Attempts

Single runs with 300 consumers and the single-row workload. The build changed between them.

| Shards | Consumers | Change | Result |
| --- | --- | --- | --- |
| 2 | direct | MySQL fsyncs on | Commits saturated; see primary-without-fsync.md |
| 4 | direct | No fsync, key skew 0.8 | p50 161 ms, p99 10.8 s |
| 4 | direct | Key skew 0.6 | p50 70 ms, p99 8.7 s |
| 4 | local gateway | | p99 34.6 s; G1 took over 1.5 cores per consumer machine |
| 4 | direct | Pre-touched heaps, ParallelGC in consumers, one applier thread | p50 47 ms, p99 3.3 s |
| 4 | local gateway | The same | p50 12.6 ms, p99 39 ms |
| 4 | mixed | A script error put workers of different modes into one run | No comparison. Three of six runs collapsed, with p99 of 40 to 65 s. |
| 12 | direct, 20 per machine | | Nothing delivered within the window |
| 12 | local gateway, 20 per machine | Larger event memory, separate live connections | p50 18 ms, p99 43 s, 4.6 of 5.2 million a second |
| 48 | local gateway, 5 per machine | | 59 of 60 consumer machines saturated; stopped |
| 48 | local gateway, 3 per machine | Ramped warm-up, larger gateway cache, ZGC, no TLS on loopback | Ran for 370 s, but the coordinator ran out of heap and the results were lost |
| 48 | the same | 40 s | docs/sizing.md |

The last changes were made together, so their separate gains are unknown.

## Three overload failures

1. **Moves discarded all progress.** With the consumer's link saturated, every node seemed silent. The client moved, discarded what was in transit and requested a full window again. Nodes sent 5.7 million events a second and consumers read back 18,000. `MoveLimiter` now backs moves off. It has a unit test, but was not run on a saturated link.
2. **A gateway's replays starved its live stream.** Consumers more than 2 s behind each got an upstream subscription, on the thread that also carried the live events. This is a reading of the code and the counters, not a profile. Live events now have their own connections, and the memory follows the heap.
3. **A consumer that is far behind stays behind.** This is open. The probable causes: credit returns when a batch is polled, so a consumer that reads asynchronously builds a backlog of reads that costs garbage collection; and old events' rows have left the gateway's cache.

## Not done

A 5-minute result; direct connections at 48 shards; one machine per consumer; gateways on machines of their own; three alternating runs of direct against gateway; keys-only subscriptions, which would cut the bytes by about two thirds.
