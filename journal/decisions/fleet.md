# Separate machines, and direct connections against gateways

## Problem

The target is 21 million read-backs a second for 5 minutes with a p99 of 25 ms. The rate was met and the latency was not: docs/sizing.md has 21.0 million a second from replicas with a p99 of 114 ms.

## Roofline

- **Commit.** The writer's round trip (2 to 2.7 ms) plus one to two Raft rounds (4.4 ms each), because MySQL's commit stage waits for one group at a time. That gives 7 to 12 ms, and the measured p50 was 8 to 11 ms when replicas served few consumers. Read-back p99 was 42 ms with only 16 consumers, so these machines do not reach 25 ms even without the fan-out.
- **Loaded links.** With 150 direct consumers, an echo from a replica takes about 7.5 ms instead of 2. Four such round trips and half a flush interval make 35 ms, which is the p50 of 4 shards. At 48 shards the p50 was 53 ms and the hosts counted the median machine as 81% busy; the echo was not repeated there.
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
| 48 | the same | 40 s | 20.8 million a second from gateways' caches; p50 17.5 ms, p99 120 ms, p99.9 82 s; 144 streams never caught up |

The last changes were made together, so their separate gains are unknown.

## Three overload failures

1. **Moves discarded all progress.** With the consumer's link saturated, every node seemed silent. The client moved, discarded what was in transit and requested a full window again. Nodes sent 5.7 million events a second and consumers read back 18,000. `MoveLimiter` now backs moves off. It has a unit test, but was not run on a saturated link.
2. **A gateway's replays starved its live stream.** Consumers more than 2 s behind each got an upstream subscription, on the thread that also carried the live events. This is a reading of the code and the counters, not a profile. Live events now have their own connections, and the memory follows the heap.
3. **A consumer that is far behind stays behind.** client-backpressure.md has the causes and the fix.

## Direct connections with keys-only events

Rows in events were half of a replica's bytes, so the benchmark got `--keys-only`. A rehearsal with 1, 2 or 4 shards puts 48, 24 or 12 consumers on each consumer machine, which gives every machine the load that it has in the fleet. Single runs of 15 to 80 s; read-back p50 / p99 in ms.

| Shards | Change | Result |
| --- | --- | --- |
| 1 | G1, BBR, a 1-core writer | 37 / 213; pauses of 7 to 28 ms each second on every node |
| 1 | ZGC with a fixed, pre-touched heap | 33 / 120 |
| 1 | CUBIC | 28 / 72 |
| 1 | A 2-core writer, and the cache ahead of MySQL | 23 / 55 |
| 4 | A credit window of 100 ms, and ZGC with a growing heap | 70 / 778; one replica sent 219 MB/s and its peer 33 |
| 2 | Hedge delay 20 ms; 500 ms | 33 / 256; 32 / 381 |
| 2 | A window of at least 512 KiB, with hedge delay 20 ms; 500 ms | 35 / 87; 33 / 122 |
| 4 | Both client fixes | The alternating runs in docs/sizing.md, still with stalls of 500 ms |
| 4, 16 consumers | A growing heap; a pre-touched one | 18 / 410; 16 / 42 |
| 48 | Pre-touched by default | docs/sizing.md |

Wrong guesses:

- **Hedging caused the collapse.** It explains the uneven replicas at most. The small credit window was the larger cause. The runs with the larger window came later on the same nodes, though, so their heaps had also finished growing.
- **The stalls of 500 ms were the network, paused machines or segment rollover.** An echo, a sleeping process and an fsync loop beside the nodes all saw nothing. Sampling the kernel stacks of blocked threads found ZGC's heap growth in one run (garbage-collection.md).
- **The commit tail was the servers'.** The 1-core writer's machine stopped for 20 to 40 ms ten times a second while it looked half idle. Its host appears to charge the tunnel's work to the machine's CPU quota.

## A transaction of 1 GiB on separate machines

One run with 4 shards, 25 consumers of all shards, and 256 MiB heaps on the shard with the transaction. It caused no election and no wrong answer. That shard's commits waited up to 16 s, and its events up to 66 s. The other shards' p99 in the median second was 31 ms before, 39 ms in the next 39 s and 56 ms after that, with five seconds above 500 ms. The run still had the heap growth stalls, and the consumers handled the million events on the thread that served the other shards, so it does not show isolation.

## On one machine

`experiments/fleet/compare-gateways.sh` repeats the gateway comparison with pre-touched heaps, on links with the fleet's bandwidth but without its tunnel. Direct connections won all three rounds, by 1.3 to 2.1 ms at p99 (docs/sizing.md). Our earlier rule, gateways from a quarter of the link, was therefore wrong: by the computed 95 MB/s these replicas used over 40% of theirs, and commits were no slower than with gateways. The fleet's workload had a p99 of 9 to 10 ms here, so bandwidth alone does not explain the 55 ms of one shard on separate machines. A first attempt on 14 cores of a busy machine gave 42 to 88 ms in both modes and decided nothing.

`cluster start --shards 48` took 61 s and 54 GB on JDK 17. With 20 tx/s per shard and 10 consumers, read-back p50 was 11 ms and p99 30 ms, with no wrong answer among 576,000 and 144 equal copies. The 144 newly started nodes and their servers used 22 of 32 cores for that, so one machine checks the topology but not the load.

## Not done

- Direct connections against gateways on separate machines with pre-touched heaps. There the medians decide for gateways; the p99 does not decide.
- The cause of one consumer's p99 of 14 s in the 5-minute run. Its logs were not kept. It received every event.
- A run long enough to see a shard's p99 return after the loss of a node at 48 shards. With 2 shards it was under 300 ms within 5 s of losing the primary.
- CUBIC against BBR in alternating runs.

## The keys-only run that the manual used to report

| Machines | Cores each | Run |
| --- | --- | --- |
| 48 | 5 | A primary |
| 96 | 7 | A replica |
| 300 | 3 | One consumer of all shards, connected directly to the replicas |
| 24 | 3 | The writers of two shards |

```sh
bin/tidemark bench --client-config client.json --listen 0.0.0.0:9000 --workers 324 --workload single-row \
  --consumers 300 --keys-only --key-skew 0.6 --orders 20000 --warmup 50s --duration 300s --json
```

Two options make this load lighter than the [one-machine comparison](../../docs/performance.md). Events carry only keys, because rows would saturate a replica's link. The key skew is below the default of 0.99, whose busiest row saturates when a commit takes 11.6 ms. All machines used CUBIC congestion control, and the nodes' machines touched 10 GiB of memory once before the start, so that the hypervisor had provided it.

| Figure | Result |
| --- | --- |
| Commits a second | 69,985 |
| Verified read-backs a second, for 5 minutes | 20,995,421, all answered by replicas |
| Commit to read-back: p50, p99, p99.9 | 53 ms, 114 ms, 256 ms |
| Commit to event: p50, p99 | 38 ms, 74 ms |
| Commit alone: p50, p99 | 23 ms, 47 ms |
| p99 per shard: best, median, worst | 81 ms, 106 ms, 389 ms |
| p99 per consumer: best, median, second worst, worst | 93 ms, 108 ms, 573 ms, 14.3 s |
| Wrong answers, failed reads, undelivered events | 0 of 7.14 billion, and 144 equal copies |
| Cache hit rate | 100% |
| Cores: primaries' MySQL, primaries' nodes | 42, 26 |
| Cores: replicas' MySQL, replicas' nodes | 22, 90 |
| Cores: consumers, writers | 156, 13 |
| Shortest network round trip; bound on a worker's clock error | 2.0 ms; 2.5 ms |

With full rows, one run of 30 s at commit e2265c8d on noisier hosts had a p50 of 55 ms and a p99 of 717 ms. The floor of the model in `benchmarks/fleet` there was 7 and 35 ms.

The network limits the latency. A read-back takes about four round trips in sequence, and all but the writer's half cross a replica's link. With 4 shards at the same load per machine, a plain TCP echo took 1.4 to 2.2 ms between primaries, but 5.5 to 7.6 ms from a loaded replica, with a p99 of 12 to 26 ms.

### Its faults at full load

A second run in the same cluster, with `--warmup 38s --duration 50s --watch-shards 22,23,24`, had one kind of fault in each watched shard. A node that lost power was started again 6 s later. None of 1.76 billion read-backs was wrong, failed or missing, and all 144 copies were equal.

| Period | Highest p99 in one second, watched shards | p99 of the other 45 shards: median second, worst second |
| --- | --- | --- |
| Before the faults | 115 ms | 112 ms, 119 ms |
| Two 200 ms pauses of a leader | 254 ms | 119 ms, 129 ms |
| The 10 s after a primary's power loss | 2.6 s | 119 ms, 162 ms |
| The 21 s after a replica's power loss | 3.3 s | 113 ms, 126 ms |

The other shards were more than 20% above their earlier median for two seconds. The shards that had lost a node still had a p99 above 1 s when the load ended, 20 to 30 s later: 300 consumers need about 190 MB/s from the remaining replica, which leaves little to clear a backlog. Give each replica a link for twice its shard's whole traffic.

Shards that share a machine do affect each other through its cores and disk, and so do shards that share a saturated consumer.
