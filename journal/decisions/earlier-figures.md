# Figures of earlier commits

These stood in docs/performance.md until the release after e2265c8d. All were measured before e2265c8d, so before compact frames, pacing by the link, routing by delay and the admission limit, and may no longer hold.
Each section names the commit that recorded it. [The comparison on one machine](one-machine-comparison.md) has those that were measured again, and [benchmarking](../../docs/benchmarking.md#other-benchmarks) the commands.

Unless stated otherwise, they are from one otherwise idle virtual machine with 32 AMD EPYC cores, with all processes on loopback and no TLS to clients. Lists give each run.

## From commit to verified read-back

Recorded at 361652e3, and the load curve at ad9bba5d.

One shard, 1,458 single-row transactions a second, 300 consumers: 437,400 read-backs a second, none wrong. Four alternating runs of 15 s on JDK 25 and MySQL 8.4.2, at d0cc66c. [Current nodes on MySQL 9.3.0](#mixed-traffic) take more cores.

```sh
benchmarks/compare.sh ~/.cache/tidemark/mysql-8.4.2
```

| System | Read-back p50, ms | Read-back p99, ms | Commit p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| Tidemark | 5.9, 5.8, 5.9, 5.9 | 9.7, 9.5, 9.5, 9.9 | 5.7, 5.2, 5.2, 5.8 | 5.6, 5.5, 5.9, 5.7 |
| Debezium, Kafka and SQL read-backs | 18.2, 17.7, 18.2, 19.7 | 39.4, 32.9, 38.0, 46.0 | 8.3, 6.8, 8.1, 13.6 | 14.3, 11.6, 11.9, 12.0 |
| MySQL alone, semi-synchronous | | | 4.1, 4.4, 4.3, 5.6 | 3.9, 4.0, 4.0, 3.9 |

Both systems' consumers use ZGC. The host withheld 1.2 cores from Debezium's fourth run, and under 0.2 from every other run. Server cores include all three MySQL servers. The Debezium configuration re-reads until a version column matches, so it needs that column in every table, and it is not safe across a failover. Its MySQL servers had the default tuning in these runs; the script now gives them a node's, which lowers their cores.

`binary.target_flush_interval` trades latency for CPU. At this load, 1 ms more than the default adds about 0.5 ms to p50 and saves about 0.4 cores. On JDK 17, one run had a p99 of 11.7 ms on 5.4 cores.

```csv
consumers,read_backs_per_s,p50_ms,p99_ms,p999_ms,server_cores,steal_cores
30,43737.2,3.583,5.919,6.943,3.725,0.004
100,145797.9,5.311,8.511,10.495,3.89,0.007
300,437307.5,5.951,9.727,11.455,5.583,0.05
300,437348.8,5.695,9.343,11.199,5.565,0.012
600,875011.8,7.071,14.847,19.967,8.205,0.912
1000,1458142.5,8.447,15.871,20.223,8.521,0.171
```

These points are 10 s runs with 30 to 1,000 consumers, from `benchmarks/measure-load-curve.sh`. The last has 1.46 million read-backs a second at a p99 of 15.9 ms on 8.5 cores. With 1,000 consumers, one load generator needs Java 21 or later and a heap of about 8 GB.

The busiest row is locked for 86 commits a second. On a host that withheld 2.5 to 3 cores from the machine, commits queued behind it and p99 rose to between 0.25 and 2 s.

## Mixed traffic

Recorded at 410a9be0.

Median and range of three runs with 1,458 transactions a second and 300 consumers, on JDK 25 and MySQL 9.3.0. No answer was wrong, and the primary answered none.

| Arguments of `benchmarks/traffic.sh` | Read-back p99, ms | Commit p99, ms | Server cores |
| --- | --- | --- | --- |
| `single-row:20s` | 10.1 (9.5 to 10.8) | 5.7 (5.3 to 6.7) | 7.4 (6.4 to 7.4) |
| `group`; the host withheld 2.5 cores from the worst run | 11.8 (10.5 to 24.2) | 6.2 (5.2 to 10.3) | 7.9 (7.5 to 8.0) |
| `http` | 30.3 (29.7 to 32.6) | 10.4 (10.2 to 12.8) | 9.9 (9.9 to 10.3) |
| The default parts of `mixed` but `related-reads`, for 15 s, on new nodes after a warm-up of 20 s | 79 (67 to 96) | 67 (57 to 72) | 11.1 (10.5 to 11.3) |

## Cached reads per core

Recorded at 73fb85c1.

One saturated thread serves 48 connections over loopback TCP without TLS, with 280-byte rows of one table and uniform keys. Tidemark runs on JDK 25 with ZGC. The figures are three alternating runs of 3 s on 14 cores, while the machine's other cores were busy.

```sh
mvn -Dquick -DskipTests -pl server -am clean test -Djmh='CachedRead -wi 2 -jvmArgsAppend -XX:+UseZGC'
benchmarks/valkey-reads.sh VALKEY_DIRECTORY
```

| Requests per socket write | Keys per request | Rows | Tidemark, million rows/s | Valkey 9.1 `GET` or `MGET`, million rows/s | Ratio |
| --- | --- | --- | --- | --- | --- |
| 256 | 1 | 1,500 | 4.28; 4.17; 2.89 | 1.79; 1.11; 1.69 | 2.4; 3.8; 1.7 |
| 256 | 1 | 100,000 | 2.97; 1.81; 2.36 | 0.85; 0.78; 1.11 | 3.5; 2.3; 2.1 |
| 32 | 1 | 1,500 | 2.13; 2.25; 1.83 | 1.31; 0.98; 1.02 | 1.6; 2.3; 1.8 |
| 32 | 1 | 100,000 | 1.23; 1.47; 1.17 | 0.86; 0.60; 0.71 | 1.4; 2.4; 1.7 |
| 8 | 1 | 1,500 | 0.75; 0.73; 0.60 | 0.43; 0.35; 0.42 | 1.7; 2.1; 1.4 |
| 8 | 1 | 100,000 | 0.67; 0.49; 0.56 | 0.38; 0.29; 0.39 | 1.8; 1.7; 1.4 |
| 8 | 32 | 1,500 | 5.31; 3.53; 4.43 | 3.14; 2.43; 3.24 | 1.7; 1.5; 1.4 |
| 8 | 32 | 100,000 | 2.96; 2.03; 2.42 | 0.85; 0.83; 1.01 | 3.5; 2.5; 2.4 |
| 1 | 32 | 1,500 | 2.04; 2.01; 1.86 | 1.61; 1.34; 1.52 | 1.3; 1.5; 1.2 |
| 1 | 32 | 100,000 | 1.83; 1.40; 1.65 | 0.70; 0.65; 0.76 | 2.6; 2.1; 2.2 |

The Java client sends each read-back as a single-key request, several per socket write. Read-backs concern recent rows, so they resemble the rows with 1,500.

Socket calls limit small batches. A C server that only returns constant bytes to `valkey-benchmark` (`experiments/batched-reads/socket-floor.c`) answers 0.56; 0.55; 0.68 million requests/s at 8 per write, and 2.03; 2.28; 2.24 million at 32.

## Cache misses and a hot shard

Recorded at fbd9dc6d.

On JDK 25 with 2 GiB heaps, with no wrong answer and no failed read. Each row adds to this command:

```sh
benchmarks/run-variant.sh --workload single-row
```

| Load | Environment and arguments | Result | Server cores |
| --- | --- | --- | --- |
| Half of 437,000 reads/s are for random rows, 88% of them uncached | `SETTINGS='{read: {cache_bytes: 8MiB}}'`, `--consumers 150 --cold-reads random --warmup 20s --duration 10s` | Keeps up: p99 11.8, 11.3 ms, and 16.3, 15.8 ms for the random rows | 11.2, 10.2 |
| Five times the rate: 2.19 million read-backs/s | `--consumers 300 --rate 7290 --key-skew 0.6 --warmup 38s` | Keeps up: p50 11, 10, 18 ms; p99 46, 42, 84 ms. The host withheld 2.1 cores in the third run | 12.5, 14.7, 12.9 |

With more misses than the queries could answer (`query_concurrency: 1`, 300 consumers, one run on a busy machine), the nodes refused the excess with `OVERLOADED`. Every read succeeded on a retry, within 27 s. Other consumers' p99 stayed below 300 ms in each second, and returned to between 8 and 34 ms.

## Maximum commit rate

Recorded at fbd9dc6d.

Three runs of `TRANSACTIONS_PER_WRITER=600 benchmarks/commit-rate.sh MYSQL_HOME 128 32 1` on JDK 25.

| Writers | Tidemark, commits/s | MySQL alone, semi-synchronous |
| --- | --- | --- |
| 1 | 707; 688; 642 | 704; 647; 782 |
| 32 | 7,027; 7,980; 7,866 | 5,782; 6,622; 6,517 |
| 128 | 12,675; 14,652; 14,105 | 10,706; 13,590; 12,984 |

These runs had no [flow control](../../docs/flow-control.md), which limits sustained commits to the apply rate. With 128 writers the replicas of both systems fell behind. Tidemark's applied 8,734 to 9,609 transactions a second, and MySQL's 7,417 to 10,588.

## A table larger than the buffer pool

Recorded at c1ca0314.

One run of `benchmarks/large-data.sh native steady kill-primary`: 128 writers update a table of 205 MiB with a buffer pool of 64 MiB, on MySQL 9.3.0.

| System | Commits/s | Applied by the most current replica, per second |
| --- | --- | --- |
| Tidemark | 3,731 | 3,750 |
| MySQL alone, semi-synchronous | 5,952 | 3,890 |

Killing the primary at that rate paused commits for 740 ms. No answer was wrong.

## The background comparison

Recorded at c1ca0314.

In three alternating runs of `benchmarks/traffic.sh single-row:20s`, read-back p99 was 10.1 ms (9.5 to 10.8) with the comparison,
and 9.8 ms (9.6 to 10.3) with `SETTINGS='{repair: {background_percent: 0}}'`.

## Generated columns

Recorded at 8681031f.

Three rounds of `benchmarks/generated-columns.sh MYSQL_HOME 1 32` on JDK 17 and MySQL 9.3.0. Other work saturated all 32 cores, so the figures are rough.
Each commit to the last table needs a [lookup of the writer's time zone](../../docs/replication.md#what-the-capture-adds), and these run one at a time.

| Generated column | 1 writer, commits/s | 32 writers, commits/s | One transaction, 1,000 rows/s |
| --- | --- | --- | --- |
| None | 434; 360; 532 | 5,389; 4,284; 5,874 | 145; 168; 183 |
| `n * 2`, stored | 413; 501; 302 | 7,095; 6,751; 3,022 | 238; 190; 175 |
| `DATE(text_column)`, indexed | 449; 393; 215 | 5,179; 5,548; 3,476 | 177; 171; 146 |

## HTTP reads beside a flood

Recorded at db89a6a2.

While one API key floods a replica with pipelined, large or uncached reads, thousands of connections, or streams, another key's
read on a new connection takes 3 to 9 ms at the median and at most 194 ms. This is on 17 cores of a shared machine, with
`experiments/http-fairness/measure.py bin/tidemark 7100`.

## Another shard beside a transaction of 1 GiB

Recorded at 08d88958.

`experiments/large-row-limits/measure_isolation.py` runs 500 tx/s and 4 consumers on one shard, while a second shard commits, replicates and
streams 1 GiB in 40 to 46 s. Each shard has 6 cores of one busy 32-core virtual machine, JDK 25 and heaps of 256 MiB. All six nodes share
one disk with other work. No term or process changed. The figures are the first shard's p99 in ms, for the median second and the worst one.

| Run | Commit before | Commit during | Read-back before | Read-back during |
| --- | --- | --- | --- | --- |
| 1 | 8.6, 44 | 8.3, 55 | 10.8, 41 | 10.6, 55 |
| 2 | 7.6, 16 | 10.1, 43 | 10.6, 26 | 13.4, 45 |

Nodes write binlogs and relay logs 2 MiB at a time, and free large relay logs gradually. They do not pace InnoDB's writes, MySQL's temporary
files or the deletion of an expired binlog, so only separate disks isolate shards completely.

`experiments/large-row-limits/measure_fairness.py` delivers a transaction of 200,000 rows to a consumer of two shards whose handler takes 50 µs.

| Consumer | The other shard's p99 from commit to handler, ms |
| --- | --- |
| Consumer group | 12, 6, 9 |
| Listener | 15, 15, 15 |
| `pollBatch` | 22, 22, 19 |
| `pollBatch` through a gateway | 22, 23, 20 |
| `poll`, 1,000 events at a time | 71, 69, 69 |
| One HTTP stream, behind the consumer's receive buffer | 573, 210, 174 |

## Replay and snapshots

Recorded at 361652e3.

JDK 25 and single-row transactions. The script generates the log once in its data directory.

```sh
benchmarks/replay.sh short-log 1000000 CatchUp traffic:30s process:earliest http:earliest tail:earliest java:snapshot http:snapshot
TRANSACTION_ROWS=10 benchmarks/replay.sh bulk-log 10000000 CatchUp traffic:15s process:earliest
```

The table shows the first pass of a new consumer process that is the node's only subscriber, on 14 cores with the log in the page cache.
HTTP was read from a plain socket. The `orders` events were written by `bench --workload orders`.

| Million events/s | 1 million events | The same from a restarted node | 1 million `orders` events | 10 million, ten per transaction; one run |
| --- | --- | --- | --- | --- |
| Java, from the first event | 1.34, 1.39, 1.30 | 0.92, 0.87, 1.06 | 1.04, 1.26, 1.04 | 2.96 |
| Java, whole process | 0.63, 0.69, 0.65 | 0.51, 0.51, 0.57 | 0.55, 0.65, 0.59 | 2.22 |
| HTTP | 1.07, 1.14, 1.01 | 1.10, 1.07, 1.23 | 0.97, 1.29, 0.96 | 1.93 |
| `tail`, whole process | 0.61, 0.72, 0.58 | | 0.57, 0.62, 0.51 | 2.07 |

Starting the JVM and Netty takes about 0.8 s, so a whole Java process reaches 1 million events/s only on a longer backlog.
With JDK 25's `-XX:AOTCache`, a million events take 1.1 s in all. While a node has other subscribers, `stream.prefetch_events_per_second`
limits replays to 1.2 million. Beside 300 live consumers on these 14 cores, a replay reached 0.78, 1.08, 0.80 million events/s and
raised their p99 from 22, 10, 17 ms to 54, 28, 52 ms.

A snapshot's first pass delivers 304,000 rows/s in Java and 320,000 over HTTP.

Beside 300 replays of another API key (`Fairness 300`), a consumer received 12,000 events/s in one run.

```sh
benchmarks/replay.sh short-log 1000000 Interference 3 0:latest 1:snapshot 4:snapshot 1:earliest
```

These phases alternate on one replica beside 1,458 transactions a second and 300 consumers.

| Phase | Thousands of events/s | Live p99 of the median second, ms |
| --- | --- | --- |
| Live consumers alone | | 10.3, 9.3, 9.7 |
| One snapshot | 247, 248, 247 | 10.9, 9.6, 10.0 |
| Four snapshots | 254, 254, 254 | 10.9, 9.6, 10.6 |
| One replay | 1,172; 1,184; 1,190 | 12.1, 11.5, 11.9 |

The worst single seconds of these four phases were 12, 17, 163 and 25 ms.

```sh
CONSUMER_COUNT=100 benchmarks/replay.sh long-log 10500000 LongLog 80
```

That log equals two hours at 1,458 transactions a second and takes 5.0 GiB, so the default retention holds 12 hours of it. One run on 17 cores of a busy machine, with one disk for all nodes:

| Operation | Result |
| --- | --- |
| Replay from each copy's disk beside live traffic | 780,000, 752,000 and 792,000 events/s, with equal checksums and no gap |
| Live p99 | 12.8 ms alone, 24.3 ms beside the replay |
| First event after a token within the log | 3 to 34 ms |
| Replay alone, with 256 MB heaps | 0.87 million events/s in the first pass, then 1.18 and 1.21 |
| Restart of a killed replica until it serves | 7.8, 7.1, 7.6 s |

## Consumer group handlers

Recorded at 15c98933.

`benchmarks/group-handlers.sh SCENARIO...` runs one member with 1,000 threads and calls of 50 to 500 ms on one shard. The six runs were on an overloaded machine (load average 60 to 100).

| Scenario | Events/s that the threads allow | Median | Range |
| --- | --- | --- | --- |
| `NO_FAILURES` | 3,636 | 3,599 | 2,981 to 3,635 |
| `SLOW_CALLS`: 1% take 5 s | 3,103 | 3,080 | 1,529 to 3,117 |
| `RETRIES`: 20% fail | 2,909 | 2,868 | 2,284 to 2,909 |
| `DELETES`: 2%, with a `CHAR(36)` key | 3,636 | 3,469 | 2,165 to 3,634 |
| `DEAD_LETTERS`: two, then an `ALTER` | 3,636 | 3,407 | 2,655 to 3,465 |

In `HOT_KEY`, one key has a tenth of 1,500 events/s. The longest delay of another key's insert was 0.09 to 0.67 s.

## Components

Recorded at 1b60427d to 9398fd52.

Rows marked * were measured while the machine was busy with other work.

| Operation | Result | Measured with |
| --- | --- | --- |
| Cached single-key reads over HTTP from one node* | 130,000 to 137,000 a second on 64 connections (103,000 in the first 5 s); p50 0.12 ms on one | `wrk` with a `POST /v1/read` body |
| Java client at 70,000 events and read-backs a second from 48 mock shards | 0.33 to 0.50 cores with a batch per shard every 10 ms; 0.48 to 0.67 every 5 ms | `java -cp "client/target/test-classes:$(bin/tidemark classpath)" io.tidemark.client.ClientCostBenchmark 1458 10` |
| `check` of 2,000,000 cached rows of 250 bytes* | 2.3, 2.3 and 1.9 s with the command's start, or at least 860,000 rows a second | `time tidemark check` |
| Repair of 100,000 differing keys among those rows* | 98 s (one run) | `time tidemark repair` |
| Raft commit at 1,458 entries a second, with TLS | p50 0.83 ms, p99 2.9 ms, 1.35 cores for three nodes (one run) | `experiments/raft-hand-offs/run.sh build`, then `run.sh all` |
| Raft at saturation | 143,000 entries/s (one run) | The same |
| Refilling an empty follower's log with 1.05 million entries* | 4.6 s (one run) | The same |
| `cluster start` of one shard*; `cluster status`* | 10 s; 1.0 s, or 2.1 s with a paused node (one run each) | `time` |
| `demo` on two cores | 59 s (one run) | `taskset -c 0,1 bin/tidemark demo` |

## Answers under faults

One run of the [long fault set](../../docs/testing.md#fault-tests) for the release 80b3936 used 15 clusters, each on its own 8-core machine, divided between MySQL 8.4.2 and 9.3.0 and between JDK 17 and 25.
Thirteen passed: outside the [documented exceptions](../../docs/mysql-defects.md), no write was lost, no event or read was wrong, and no fault delayed another shard by more than 5 s.

| `-Dfault.profile` | `-Dfault.seed` | `-Dfault.skip` + `-Dfault.count` of each cluster |
| --- | --- | --- |
| `repair` | 1901 | 0+12, 12+12, 24+12, 36+11, 47+11 |
| `sql` | 1902 | 0+7, 7+6, 13+7 (failed), 20+6, 26+6 (failed), 32+7, 39+6, 45+7 |
| `clients` | 1904 | 12+12 |
| `eviction` | 1905 | 0+15 |

| Checked in the clusters that passed | `repair` | `sql` | `clients` | `eviction` | Total |
| --- | --- | --- | --- | --- | --- |
| Clusters | 5 | 6 | 1 | 1 | 13 |
| Faults | 58 | 39 | 12 | 15 | 124 |
| Failovers | 21 | 18 | 4 | 7 | 50 |
| Acknowledged writes | 907,153 | 1,050,842 | 94,784 | 146,309 | 2,199,088 |
| Random SQL statements | 0 | 148,443 | 0 | 0 | 148,443 |
| Events with rows | 10,669,536 | 12,356,064 | 1,106,250 | 1,715,784 | 25,847,634 |
| Events handled by a consumer group | 1,779,057 | 2,060,114 | 184,684 | 286,579 | 4,310,434 |
| Answered reads | 6,739,475 | 7,272,276 | 683,527 | 953,213 | 15,648,491 |
| Retryable refusals | 22,120 | 24,846 | 1,440 | 5,135 | 53,541 |
| Snapshots | 379 | 402 | 47 | 49 | 877 |

The `repair` profile ran before quarantined copies were [kept from becoming primary](../../docs/quarantine.md#the-copy-without-marks). One was promoted 18 times, after which 68,970 answers lacked the unlogged change.
`repair` restored it in 16 cases. In two, the fault had destroyed the only copy, and the change was lost.

Neither failure showed a lost write or a stale read:

- A transaction without a table map [quarantined all open tables](../../docs/quarantine.md#causes). Consumers of six unchanged tables in another database received
  `cascade` events without values, which the load counts as wrong answers. Only the writer's locked tables are quarantined now.
- Random SQL kept tables quarantined, so a switchover was refused after 10 s. The test now accepts that refusal in this profile.

On the release before 80b3936, ten `nodes` clusters passed 200 faults and two `production`
clusters passed 20 (`-Dfault.seed=1`). There, a single fault of the primary paused commits for at most 1.1 s after it was killed, 1.6 s after its disk stalled, 1.7 s
after it was cut off from its peers, and 2.1 s after its node or MySQL was paused, which misses the target of 2 s.

## Recovery times

Recorded by 5801ceb8, and the group's takeover by 1b60427d. At 1,458 transactions a second on 128 writer connections; median and worst of five, from [`RecoveryTimeIT`](../../docs/testing.md#fault-tests).

| Fault | Pause in commits, ms | Pause in events, ms | Longest read, ms |
| --- | --- | --- | --- |
| Primary killed | 329 / 449 | 317 / 390 | 24 / 26 |
| Primary frozen | 1,194 / 1,221 | 1,150 / 1,179 | 16 / 24 |
| Primary's MySQL frozen | 1,602 / 1,616 | 1,576 / 1,595 | 15 / 19 |
| Switchover | 168 / 197 | 172 / 202 | 7 / 41 |
| Replica killed | 33 / 58 | 60 / 126 | 39 / 61 |
| Replica frozen | 22 / 30 | 329 / 468 | 16 / 111 |

The primary served no read while a replica was lost. A consumer group took over a killed or paused member's shards in 2.4 to 3.5 s (12 trials of `experiments/client-routing/group_takeover.py`).

On a saturated machine, 25 primary kills paused commits for 613 ms at the median and 1,409 ms at most. At the long fault set's lower rate, eight partitions of the primary from its peers paused them for at most 1,507 ms.

A failover leaves a backlog, and one replica to serve it. In these single runs, 300 keys-only consumers need 186 MB/s, and the lost primary serves again after about 15 s.

```sh
experiments/overload-recovery/run_scenario.py --link 200 --target primary --kill --outages 5 --consumers 300 --keys-only --duration 40s
```

| Each node's link, MB/s | Highest p99 in one second | From the fault until p99 is below 100 ms |
| --- | --- | --- |
| 200 | 1.6 s | 12 s |
| 186 | 2.0 s | 17 s |
| 172 | 3.6 s | 17 s |

In the last two, packet loss made the replica seem silent to some consumers, and they used the primary for up to 5 s.

## Cost per shard on separate machines

These two sections stood in docs/sizing.md. The figure for 48 shards is of 9de9c227. At a mean of 1,458 transactions a second per shard, with 300 directly connected consumers. The smaller clusters ran earlier builds, with several consumers per machine.

| Shards | 2 | 4 | 48 |
| --- | --- | --- | --- |
| Server cores used per shard | 4.9 | 4.6, 4.6, 4.4 | 4.0 |

## Direct connections or gateways

Three alternating runs of 20 s each, with 4 shards, 300 consumers on 25 machines, and 8 [gateways](../../docs/gateways.md) on 5-core machines of their own:

| Consumers connect to | Commit p50, ms | Read-back p50, ms | Read-back p99, ms | p99 of the best second, ms | Server cores, without gateways |
| --- | --- | --- | --- | --- | --- |
| The replicas | 17.4, 15.7, 16.9 | 36, 35, 36 | 606, 569, 205 | 76, 80, 63 | 18.6, 18.4, 17.6 |
| Gateways | 10.4, 8.2, 9.7 | 22, 21, 23 | 557, 266, 297 | 44, 38, 45 | 12.8, 12.4, 12.1 |

These runs had no pre-touched heaps, and stalls of heap growth dominate the p99 of both rows. A gateway's machine kept about 2 cores busy.

Gateways were faster here, despite their hop, because replication no longer shares a link with the consumers. On links whose round trip does not grow with their load, direct connections are faster. These three alternating runs of 10 s have one shard, 2 gateways and 300 consumers, in network namespaces of one idle 32-core machine, with each server limited to 220 MB/s:

```sh
experiments/fleet/compare-gateways.sh 1760mbit direct gateway direct gateway direct gateway
```

| Consumers connect to | Read-back p50, ms | Read-back p99, ms | Server cores, without gateways |
| --- | --- | --- | --- |
| The replicas | 5.8, 5.8, 6.3 | 8.9, 8.8, 10.1 | 7.2, 7.0, 7.5 |
| Gateways | 6.7, 6.6, 7.4 | 10.3, 10.2, 12.2 | 3.8, 3.8, 3.9 |
