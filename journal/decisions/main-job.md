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

4 shards, 300 consumers on 25 machines of 3 cores, nodes of 6 and 9 gateways of 4; full rows, TLS, key skew 0.6, 25 s after a warm-up of 40 s. Each row is one run, in this order, in one cluster.
7315f589 has compact frames without compression, and the first versions of pacing and routing. Their separate gains are in their own entries.

| Run | Commit | Read-back | The median consumer machine's p99 | Median replica: MB/s out, packets/s, round trip | MB/s into a consumer machine |
| --- | --- | --- | --- | --- | --- |
| The floor | 4.8 / 16 | 8 / 30 | | | |
| The model, direct | 4.5 / 14 | 22 / 49 | | | |
| The model, gateways | 6.5 / 30 | 15 / 41 | | | |
| 7315f589, direct | 8.5 / 50 | 24 / 92 | 68 | 85, 58,000, 3.0 / 14 | 25 |
| 7315f589, gateways | 6.0 / 25 | 18 / 6,029 | 91 | 3, 8,000, 1.6 / 9 | 25 |
| 7315f589, direct, one replica stopped 60 of each 100 ms | 8.4 / 30 | 23 / 473 | 48 | 76, 61,000, 2.7 / 11 | 25 |
| e2265c8d, direct | 12 / 61 | 30 / 7,078 | 91 | 206, 78,000, 5.7 / 28 | 66 |
| e2265c8d, gateways | 5.2 / 13 | 14 / 762 | 70 | 5, 8,000, 1.4 / 5 | 65 |

- **The bytes and the replicas' round trip fell;** the p99 column compares hosts more than builds. In every run with a p99 above 400 ms, the host withheld 1.1 to 1.5 of 3 cores from some consumer machines.
  One such machine has 4% of the samples here, against 0.3% at full size. Its consumers fall seconds behind in both builds, so a consumer's CPU and packets per read-back decide this tail.
- **Routing worked.** 120 of 159 subscribers left the stopped replica within 4 s and none returned. About 30 stayed, probably those of the starved machines.
- **Pacing oscillated** between 5 and 18 ms, and replicas stayed at twice the 30,000 packets/s that the model needs.
- **Gateways gained nothing, and may have lost:** 0.96 against 0.67 cores each, and a p50 of 18 against 14 ms. The hosts were quieter in the old build's run.

### With compression, zones, two gateways per consumer and the handover

The same layout and load in a second cluster, whose hosts were much noisier. One run each, in this order.

| Run | Commit | Read-back | The median consumer machine's p99 | Median replica: MB/s out, packets/s, cores withheld | MB/s into a consumer machine | Consumers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| The floor | 4.0 / 36 | 10 / 52 | | | | |
| 07170b09, direct | 27 / 2,851 | 71 / 2,884 | 2,884 | 46, 20,000, 1.9 | 15 | 14.0 |
| 07170b09, gateways | 6.7 / 124 | 24 / 255 | 153 | 3, 8,000, 1.4 | 29 | 16.1 |
| e2265c8d, direct | 20 / 125 | 49 / 217 | 200 | 215, 59,000, 0.8 | 66 | 14.4 |
| e2265c8d, gateways | 7.4 / 27 | 29 / 1,319 | 477 | 4, 5,000, 1.0 | 65 | 12.9 |

- **Directly, the new build was worse, and the cause is not isolated.** Shard 0 committed about 190 transactions a second too few, so its backlog grew to 3 s. The host withheld 1.9 and 3.1 of its replicas' 6 cores,
  against 0.8 and 1.2 in the old build's run, and its primary was mostly idle. Candidates are that steal alone, flow control behind starved appliers, the CPU of compression, and the wakeups of spread rounds.
  The other shards had a p99 of at most 279 ms. Alternating runs with the flow controller's metrics must decide this before a full-size run.
- **Through gateways the p99 was five times the floor's,** and a fifth of the old build's. Following two gateways took a quarter more of the consumers' CPU, and gateways had 1.1 against 0.8 cores.
- A read-back took 228 bytes directly and 392 through two gateways, with headers. A primary answered none in the new build, and 60,000 in the old one's direct run.
- Replicas asked four times for the primary role, from machines that ran 20 to 52% of the time. One request came while the machines were starting. Such a machine then serves consumers as a replica.

### Alternating runs and profiles

**Question.** Is the direct path slower than e2265c8d's, or were the hosts? Which threads and methods take a consumer's and a gateway's time on separate machines, and what delays commits under `mixed`?

The same layout and load in a third cluster, whose floor was 11 / 49. Replicas answered directly. In this order:

| Run | Commit | Read-back | The median second's p99 | Cores withheld from the median seed; other node |
| --- | --- | --- | --- | --- |
| 8d554c12 | 8.4 / 25 | 24 / 287 | 147 | 0.2; 0.6 |
| 8d554c12 | 14 / 67 | 46 / 309 | 225 | 2.6; 0.9 |
| e2265c8d | 26 / 1,130 | 64 / 1,163 | 520 | 1.4; 0.9 |
| 8d554c12 | No result: `bench` did not load its tables again after a handover | | | |
| e2265c8d | 17 / 909 | 45 / 950 | 354 | 0.4; 0.4 |

- **The direct path did not regress.** e2265c8d had the growing commit backlog in both of its runs. The cause was older: flow control reserved a tenth of the rate whenever one replica lagged ([flow-control.md](flow-control.md)).
- **Through gateways** 8d554c12 had 24 / 463. Compression took a fifth of the Java time of gateways and consumers. The gateways' pacing interval was 10 to 48 ms, because it stretched for delay that withheld cores caused.
- **The handover fired eight times in six minutes** on four shards, and one shard's primary went round all three machines. One handover raised a second's commit p99 to 1.5 s. After another, a primary answered 3.8 million reads.
- **A replica with half of its cores withheld hardly applied.** Its backlog grew by 0.9 s each second while its MySQL used three times the usual CPU. I first took the wait that it caused in `bench` for a slow consumer.
- **`mixed` still collapsed,** at 54 s for the median read-back and a commit p99 of 5.7 s. Replicas spent 3 cores in Java on replays, garbage collection and delivery, their appliers fell behind, and flow control then limited commits.

## One shard set with pools

**Question.** A twelfth has 4 shards per gateway and 12 consumers per machine, so it understates a gateway's input and overstates a consumer's connections.
With 16 shards, 9 gateways and 75 consumers on 25 machines, each gateway and consumer machine has the load and the connections of the full size. Do pools register, spread evenly and survive a lost zone there?

Nodes and gateways had 4 cores, and load machines 3. Full rows, TLS and key skew 0.6; one run each, in two clusters.

| Run | Commit | Event | Read-back | The median second's p99 | Median gateway: Java cores, cores withheld | Consumers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| The floor of the first cluster | 7 / 52 | 9 / 52 | 12 / 58 | | | |
| d7f06fd5, 40 s | 13 / 58 | 24 / 115 | 31 / 194 | 143 | 1.6, 0.24 | 14.1 |
| The floor of the second | 5 / 295 | 6 / 18 | 8 / 22 | | | |
| 0289bd05, with the changes of [hot-path.md](hot-path.md), 25 s | 9.5 / 138 | 16 / 211 | 19 / 272 | 68 | 1.1, 0.07 | 10.7 |
| The same with a thread for each consumer | 8.9 / 31 | 15 / 39 | 18 / 46 | 45 | 1.1, 0.04 | 10.5 |

- **The second floor is not valid.** Its machines disagreed about the start time, so only 44% of its events arrived. The second cluster's hosts were also much quieter, so the rows do not isolate the changes' gain in latency.
- **The threads' gain is not isolated either.** The run before them contained one handover, which delayed its shard by a second. Its median shard had a p99 of 48, against 39.
- With a zone frozen for 30 s, d7f06fd5 had a commit p99 of 3.4 s in the first second and under 0.5 s from the seventh on. It had 1.0 to 1.6 s for 11 s after the zone's restart. See [lost-zone.md](lost-zone.md).

## Full size with pools

**Question.** Do 108 gateways in three shard sets keep 21 million read-backs a second within twice the floor, where the slowest of 577 machines decide the tail? What does a lost zone cost there, and how do the replicas do alone?

5200988f on 427 machines, because at most 500 were available: two consumers shared each machine of 6 cores, and each had a client per shard set. Nodes had 4 cores, against 6 in the first table.
[docs/sizing.md](../../docs/sizing.md#48-shards) has the command and the counts. The runs were in this order: gateways, the floor, the lost zone, direct. The model's gateway and direct patterns did not run, nor did 1.5 times the peak or the key skew of 0.99.

**The target is missed: 758 ms is 11 times the floor,** against 20 times before, on hosts whose floor is twice as high. The median is 1.9 times the floor's, against 8.

| From the scheduled commit to | Floor | Through gateways | p99 by shard: median, 90%, last | p99 by consumer machine: median, 90%, last |
| --- | --- | --- | --- | --- |
| The acknowledgment | 6.5 / 50 | 11 / 729 | 78, 1,507, 3,850 | |
| The event | 9.5 / 56 | 21 / 745 | 130, 1,516, 3,883 | 741, 762, 836 |
| The verified read-back | 13 / 67 | **25 / 758** | 184, 1,532, 3,899 | 745, 786, 893 |

| Median machine | Cores: Java, MySQL, kernel and tunnel, idle | Withheld by the host (highest) | Disk busy | MB/s out | Packets/s | Round trip |
| --- | --- | --- | --- | --- | --- | --- |
| First primary | 0.7, 0.7, 0.5, 1.6 | 0.5 (2.2) | 37% | 4 | 8,300 | 3.2 / 32 |
| Other node | 0.7, 0.6, 0.6, 1.6 | 0.4 (2.1) | 36% | 8 | 9,200 | 3.2 / 33 |
| Gateway | 1.1, none, 0.8, 1.5 | 0.4 (1.9) | 0 | 98 | 13,600 | 3.4 / 29 |
| Two consumers | 1.0, none, 0.6, 3.4 | 0.9 (4.0) | 0 | 72 in | 6,000 | 3.6 / 44 |

**The fan-out no longer decides the tail; the commits do.** The replicas' round trip is 3 ms instead of 12, and the slowest consumer machine is within 1.2 times the median, instead of 100.
In the seconds without a commit backlog, the read-back p99 was 100 to 170 ms, and the commit p99 35 to 60.

| Last | Why |
| --- | --- |
| Shards 1, 6, 38, 20, 18, 4 and 3, at 0.8 to 3.9 s | Each changed its primary in the measured time. There were 19 such changes in the 2 minutes. 15 of the 18 shards with a commit p99 above 170 ms had one |
| Shard 1, the slowest | Two of its three machines lost a core each, and the primary role alternated between them. Only here was flow control notable, with 6 s |
| Shard 12, at 2.0 s | A backlog from [a handover 5 s before the measured time](starved-commits.md#problem) |
| The 30 shards without a handover | Their median read-back p99 was 141 ms, or 2.1 times the floor |

From sending a transaction to its acknowledgment, the p99 was only 90 ms. The rest is the writers' queue: 128 connections at 1,458 to 1,822 tx/s allow a commit 70 to 88 ms, and the busiest row about as much.
A starved primary passes that limit, and its backlog grows until the handover, which takes about 7 s to decide. These data do not separate the starvation's share from the handover's own pause and the cold new primary.

**The lost zone misses its target.** Commit p99 was 2.3 s in the first second, rose to 11 s, and was 2 s at the end, 70 s after the restart. In the median shard it was 0.7 s. The three slowest shards each had a surviving machine that lost 1.8 of its 4 cores.
Flow control delayed commits for 1.1 s per second, summed over the surviving nodes. Read-backs added little to the commits' delay, and no primary answered one.

**Direct is far worse than in the first table,** at 54 / 12,124. It ran on 4 cores instead of 6, three and a half minutes after the zone's restart, beside the gateways' subscriptions. The slowest shards' replicas had 0.3 to 0.7 idle cores.
Events were up to 21 s late where commits were at most 6 s late, and `bench` [miscounted](starved-fan-out.md) 8.1 million reads as the primaries'. Whether the admission of consumers that are behind prolonged this is not known.

**What stands in the way, in order:**
1. A shard's commits do not survive a starved machine. Fewer thread hand-offs in the commit path, a handover within about a second of a growing commit queue, and a warm successor would each help. None is measured.
2. The applier and flow control on a starved replica that is the only one left.
3. Consumer machines with up to two thirds of their cores withheld, which raise the healthy shards' p99 from about 50 at the commit to 141.
4. 527 bytes per read-back through gateways, of which the standby's duplicates are an unknown part.

## One shard set with faster handovers

**Question.** Do the earlier handover, the applier's queue and the new flow control shorten the tail and the lost zone on separate machines? Is the direct path's collapse gone with the admission limit's fix?

The layout of the previous set, with 4 cores for writers. One run each, in this order, of two builds that had the first, eager version of the [handover rule](slow-primary.md#handing-over-when-commits-suffer).

| Run | Commit | Event | Read-back | The median second's p99 | Handovers |
| --- | --- | --- | --- | --- | --- |
| Gateways, 60 s | 7.4 / 36 | 14 / 53 | 17 / 72 | 64 | 1 |
| Direct, 20 s | 9.3 / 34 | 15 / 67 | 19 / 105 | 99 | 0 |
| The floor | 3.5 / 37 | 5.3 / 38 | 7 / 42 | | |
| Gateways, with at most three Raft batches in flight, 45 s | 6.6 / 62 | 13 / 67 | 16 / 77 | 68 | Two pauses of 0.5 s |
| `mixed` through gateways | 15 / 60,000 | 54,000 / 110,000 | 57,000 / 111,000 | | |

- **Through gateways the p99 was 1.7 times the floor's,** which was measured two minutes later. A replica's MySQL used 0.3 cores instead of 0.6.
- **The only seconds above 210 ms were a handover's.** It followed commits of 16 ms, which build no backlog, and cost 600 ms. The rule now waits the longer, the smaller the harm is.
- **With a zone lost, one shard built a backlog of 24 s.** Its starved node won the election, and the rule refused a handover without a third node. I first blamed the applier and flow control, having taken the starved node for the replica.
- **`mixed` collapsed in the gateways.** Each took in 72 MB/s of 16 shards and ran out of cores: 1.3 for its upstreams, 0.7 for consumers and 0.75 for the collector. Consumers received almost nothing, 1.5 million reads failed, and no answer was wrong.
- The direct run had only a quarter of the full size's consumers per replica, so it does not show that the collapse is gone.

## Full size with faster handovers

**Question.** Does the tail of 48 shards, which has three times as many starved machines, come within twice the floor too? Does a lost zone recover when two nodes can hand over, and do the replicas carry 300 consumers again?

9de9c227 on the same 427 machines as before, but with 4 cores for writers. [docs/sizing.md](../../docs/sizing.md#48-shards) has the command. None of the 3.31 billion read-backs through gateways was wrong, at 380 bytes each.
The runs were in this order: gateways, the floor, direct, the lost zone, 1.5 times the peak, and key skew 0.99. The model's gateway and direct patterns did not run.

**The target is narrowly missed: 116 ms is 2.3 times the floor,** against 11 times before. The hosts were quieter too: they withheld 0.2 cores of the median node instead of 0.45, and the floor was 51 instead of 67.
The previous build did not run on these machines, so the changes' share of the gain is not isolated.

| From the scheduled commit to | Floor | Through gateways | p99 by shard: median, 90%, last | p99 by consumer machine: median, 90%, last |
| --- | --- | --- | --- | --- |
| The acknowledgment | 4.3 / 47 | 8.6 / 78 | 31, 194, 1,130 | |
| The event | 6.5 / 45 | 16 / 98 | 51, 199, 1,139 | 92, 100, 217 |
| The verified read-back | 8.8 / 51 | **19 / 116** | 78, 205, 1,147 | 97, 117, 291 |

| Median machine | Cores: Java, MySQL, kernel and tunnel, idle | Withheld by the host (highest) | Disk busy | MB/s out | Packets/s | Round trip |
| --- | --- | --- | --- | --- | --- | --- |
| First primary | 0.7, 0.7, 0.7, 1.5 | 0.2 (2.1) | 41% | 4 | 9,500 | 2.3 / 20 |
| Other node | 0.7, 0.3, 0.7, 2.0 | 0.2 (2.1) | 37% | 10 | 10,400 | 2.3 / 21 |
| Gateway | 1.0, none, 0.9, 1.6 | 0.3 (2.7) | 0 | 72 | 13,600 | 2.5 / 25 |
| Two consumers | 0.8, none, 0.5, 4.3 | 0.2 (3.2) | 0 | 51 in | 4,900 | 2.2 / 23 |

| Last | Why |
| --- | --- |
| Shard 42, at 1.1 s | Its primary ran 30% of the time. From the request to the new primary took 1.2 s. It was one of 3 handovers in the 2 minutes, against 19 |
| Shard 8, at 0.5 s | Two of its machines lost 0.7 and 1.4 cores |
| The slowest consumer machines, at 220 to 290 ms | They lost 1.0 to 3.0 of their 6 cores |

- **Direct had 34 / 253,** against 54 / 12,124, with no read on a primary. It ran before the outage this time. The target was the direct model's p99, which was 115 on other hosts.
- **The lost zone still misses its target.** Most shards recovered within 12 s, but two built backlogs of 6 s until the zone returned. Each had a healthy machine and one that lost about 2 cores and had under 0.5 idle. Flow control delayed commits by 0.17 s per second, summed over the fleet, against 1.1.
  For 45 s after they drained, commit p99 was mostly 22 to 40 ms, and read-back p99 mostly 130 to 250, against 90 before the fault.
- **1.5 times the peak was sustained, at 23 / 508.** Its target was 100. The median shard's commit p99 was 33, but its event p99 121, so the fan-out has a share here that it lacks at the peak.
- **Key skew 0.99 is beyond these machines.** The busiest row allows a commit 11.6 ms, and the median took 9. At least three shards with starved machines fell behind without bound.

**What stands in the way, in order:**
1. The fan-out adds 47 ms to the median shard's p99, where the floor adds about 4. The floor has one reader and no gateway, and each of the three further crossings meets withheld cores.
2. A starved machine that a quorum cannot avoid. No variant of the commit path raised its rate ([starved-commits.md](starved-commits.md)).
3. A handover's pause, most of which is the writers' TLS handshakes ([switchover-pause.md](switchover-pause.md)).
4. For `mixed`, consumers that are behind a gateway's memory ([starved-fan-out.md](starved-fan-out.md)).

## Restarts, the upgrade and slow machines on a twelfth

**Question.** At the peak rate per shard, with TLS and 300 consumers on separate machines: does e2265c8d upgrade by a rolling restart while its clients go on?
What do a rolling restart, a slow primary and a slow gateway cost? One machine cannot tell, because the servers there share their cores with 300 consumers. This also rehearses the model's other patterns for the full size.

60af8b20, with 4 cores on each of 49 machines, through 9 gateways. One run each.

**The upgrade passed.** The 12 nodes and then the 9 gateways of e2265c8d got SIGTERM and the new programs, while its writers and 150 of its consumers went on. Its frames are too large for 300 on these links.
None of 218.7 million read-backs was wrong, failed or missing, no write had an unknown outcome, and the 12 copies were equal. The p99 was 164 ms, and the longest pause 2.4 s.

The model had 6.8 / 20 for the floor, 25 / 56 directly and 14 / 72 through gateways. The second run had 300 consumers, and 582 million read-backs without a wrong or failed one:

| Period, in order | Read-back p99 per second | Target |
| --- | --- | --- |
| No fault, 20 s | 61 to 89 | |
| A gateway runs 40% of the time, 20 s | 61 to 97, and one second of 276, whose commits had 260 | Twice the control's: met apart from that second |
| A primary runs 30% of the time, 25 s | 229, 741, 1,384, 1,139, 586, and then 52 to 178 | Replaced within 15 s: met |
| The nodes restart, four at a time, 120 s | Median 62. Three pauses of 0.4 to 1.7 s | |
| The gateways restart, 45 s | 39 to 105 | |

The restarts miss their target of 100 ms outside switchovers in about ten seconds, with at most 211. I packed the nodes' logs before the run ended, so the pauses are attributed to switchovers only by their times and by the writers' 896 retries, which are seven times a shard's 128 connections.

## `mixed` on a twelfth with enough gateways

**Question.** With the gateways and consumer machines that its bytes need, about 650 MB/s per shard, does `mixed` stay live without a failed read? What takes its time? One machine cannot carry that load.

4 shards with 6-core nodes, 27 gateways and 300 consumers on 50 machines, all of 4 cores. Key skew 0.6 and 50,000 orders. Each build had its own cluster and one run of each row, in this order. No read failed, was wrong or went to a primary.

| Run | Read-back, with only the escape to the replicas | With the gateway's fixes |
| --- | --- | --- |
| `single-row` | 17 / 59 | 15 / 66 |
| `mixed` for the first time, after 60 s | 4,391 / 40,108 | 68 / 2,343, falling to 243 to 807 per second |
| `mixed` again | 40 / 475, while being profiled | 40 / 590; 166 in the median second |

**The collapse is metastable, and starts in cold processes.** The first build stayed behind, and the second recovers. Neither meets the target of three times the p99 of `single-row`, which the commits alone miss, at 212 to 289.
Subscribers of the batch jobs' tables had a p99 of 24 s in the second build's first run, and of 2.4 s in its next. [starved-fan-out.md](starved-fan-out.md) has the causes.

## Full size on the final code

**Question.** Does the final code keep the previous run's figures and answers at 48 shards? How far is each path from the model of its own pattern, which has not run at this size with pools? That separates what 300 readers cost on these machines from what Tidemark adds.

dd7a80df on the same layout of 427 machines, in a new cluster. [docs/sizing.md](../../docs/sizing.md#48-shards) has the command and the counts.
The order was: gateways, the three models, direct, the lost zone, 1.5 times the peak, and key skew 0.99. None of their 9.8 billion read-backs was wrong, failed or missing, and no primary answered one. One consumer machine's samples were not collected.

**The previous result did not repeat: 381 ms is 8.3 times the floor,** against 116 and 2.3. The commit path and the handover rule are the same in both builds, and the tail is the commits', so I attribute the difference to the hosts; the builds did not run side by side.
The floor hides that difference, at 46 against 51 ms: it lasts 10 s, needs few cores and has no lock on a busy row.

| From the scheduled commit to | Floor | Model with gateways | Through gateways | p99 by shard: median, 90%, last | p99 by consumer machine: median, 90%, last |
| --- | --- | --- | --- | --- | --- |
| The acknowledgment | 4.3 / 35 | 6.5 / 42 | 9.7 / 362 | 48, 557, 2,884 | |
| The event | 6.8 / 38 | 15 / 76 | 18 / 373 | 70, 586, 2,900 | 369, 377, 449 |
| The verified read-back | 9.0 / 46 | 19 / 110 | **22 / 381** | 95, 594, 2,900 | 373, 391, 489 |

| Median machine | Cores: Java, MySQL, kernel and tunnel, idle | Withheld by the host (highest) | Disk busy | MB/s out | Packets/s | Round trip |
| --- | --- | --- | --- | --- | --- | --- |
| First primary | 0.7, 0.7, 0.7, 1.6 | 0.3 (2.1) | 41% | 4 | 9,600 | 2.6 / 29 |
| Other node | 0.7, 0.3, 0.7, 1.9 | 0.3 (2.1) | 38% | 10 | 9,600 | 2.6 / 25 |
| Gateway | 1.0, none, 0.9, 1.6 | 0.3 (1.9) | 0 | 72 | 13,100 | 2.9 / 27 |
| Two consumers | 0.8, none, 0.5, 4.1 | 0.4 (2.8) | 0 | 51 in | 5,000 | 2.6 / 30 |

| Last | Why |
| --- | --- |
| Shard 13, at 2.9 s | Two of its machines lost about a core each. It handed over to the second of them during the warm-up, and to the third only 97 s later |
| Shards 29, 7, 41 and 9, at 0.6 to 1.1 s | The other four handovers of the measured time. Their primaries ran 24 to 56% of the time |
| The other 43 shards | 75 to 226 ms |

- **The model of the gateways' pattern misses twice the floor too, at 2.4 times.** It has no database, TLS or decoding, but also never leaves a slow machine. The median shard, at 95 ms, is below that model's p99, so most of what the fan-out adds is the machines' and not Tidemark's.
- **Direct collapsed on two shards, at 39 / 9,503** against the model's 28 / 175 and the previous run's 34 / 253. The consumers of shards 1 and 2, two of the three busiest, were 5 to 19 s behind. Their replicas had 0.6 to 0.8 idle cores and lost at most 0.5, so this is Tidemark's own cost and not the hosts'. It was not profiled. [On one machine](one-machine-comparison.md), replicas also use more CPU than e2265c8d's. Shard 13's commits were 5 s behind.
- **The lost zone cost less than before, and still misses its target.** Commits paused for up to 2.3 s, against a target of 2, and later backlogs reached 1.7 s instead of 6.
- **1.5 times the peak** had 29 / 1,802, and at key skew 0.99, 6.4% of the writes were never sent.

**What stands in the way, in order:**
1. The commits of starved machines. One slow shard of 48 is 2% of the samples, so it sets the p99. A handover leaves a backlog of about a second, and a shard with two starved machines has no fast quorum.
2. These machines' own tail with 300 readers, which is above twice the floor in the model.
3. Without gateways, a replica's CPU for consumers that are behind.
