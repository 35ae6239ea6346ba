# Where the time goes in the main job

The main job is a commit that reaches every consumer, which reads the row back. [`benchmarks/fleet`](../../benchmarks/fleet/README.md) has the scripts and the model.
Latencies are in ms, as p50 / p99. No answer was wrong in any run.

## Full size at e2265c8d

One run of 48 shards, 70,000 tx/s, 300 consumers, 21 million read-backs/s from replicas, full rows, TLS, key skew 0.6, 30 s. 469 virtual machines: 144 nodes of 6 cores,
300 consumers and 24 writers of 3. Their network is a tunnel that uses each machine's cores, and their hosts are shared.

The **floor** is `fleet_model.c` with one reader per shard in the same cluster: the job's seven network crossings and one fsync, and nothing else.

| From the scheduled commit to | Floor | Tidemark | p99 by shard: median, 90%, last | p99 by consumer: median, 90%, last |
| --- | --- | --- | --- | --- |
| The acknowledgment | 3 / 30 | 21 / 161 | 41, 103, 1,106 | |
| The event | 5 / 32 | 38 / 494 | | |
| The verified read-back | 7 / 35 | **55 / 717** | 193, 1,230, 2,440 | 254, 1,250, 24,600 |

| Median machine | Cores: Java, MySQL, kernel and tunnel, idle | Withheld by the host (highest) | Disk busy | MB/s | Packets/s | Round trip |
| --- | --- | --- | --- | --- | --- | --- |
| Primary | 0.6, 0.8, 0.6, 3.7 | 0.2 (3.5) | 44% | 4 out | 7,900 | 11 / 40 to a replica |
| Replica | 0.9, 0.5, 1.5, 2.7 | 0.3 (2.3) | 23% | 203 out | 54,000 | 12 / 50 to its primary |
| Consumer | 0.5, none, 0.9, 1.1 | 0.2 (1.5) | 0 | 65 in | 16,500 | 14 / 50 to a replica |

**The median is waiting for the replicas' links.** Their round trip is 2.1 ms when idle, 2.0 ms under the model's 28,000 packets/s, and 12 ms under ours. Six of the
seven crossings use such a link, the quorum's included. Keys-only events halve the bytes but not the packets: the round trip stays 11 ms, and the median second has 49 / 331.

**The tail is slow machines, and nothing moves work off them well.**

| Last | Why |
| --- | --- |
| Shards 17, 34 and 8, at 1.8 to 2.4 s | One replica had a round trip of 19 to 29 ms, and the other of 6 to 9. Both kept half of the consumers |
| Shard 21, commits at 1.1 s | Consumers did leave a starved replica. The other then sent 388 MB/s, so both followers were slow |
| Shards 29 and 38, commits at 467 and 324 | The host withheld 2.2 and 3.5 of the primary's 6 cores. It stayed primary |
| One consumer, at 24.6 s | The host withheld half of its cores, and it received 55 of the 65 MB/s that it needed |
| The floor's own tail | Its median shard has a p99 of 16. Without its worst five shards it has 21, and three of those had a slow primary |

The model's **direct** pattern (280 B per event, 8 B per request and result, a round every 25 ms) had 23 / 115 in this cluster: 64 for the consumers of one half of the replicas, and 148 for the other.
The model never moves a consumer or a primary, so the product can beat it.

## A twelfth of the fleet

**Question.** One machine has no link whose round trip grows with its packets, and no slow hosts. Do compact frames, pacing by delay and routing by delay
bring the replicas' round trip and the read-back toward the model on separate machines, and does any of them oscillate there?
