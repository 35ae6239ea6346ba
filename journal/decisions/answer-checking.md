# Checking every answer

## Problem

A benchmark that accepts "the version is at least the event's" passes a cache that returns a wrong column, a row that never existed, or `null` for a row that was deleted only later. A complete history catches those, but 21 million read-backs a second cannot be recorded.

## Options

| Option | Cost | Chosen |
| --- | --- | --- |
| Record everything and check afterwards | Two JSON records of about 250 B per read-back: 10 GB/s at the target | For fault tests and `verify` |
| The last version of every key in every consumer | 300 consumers times 200,000 keys per shard, and a cache miss per event | No |
| Keep only the events of keys with an undecided read, and compare bytes | One map insertion and removal per event | For `bench` |

Only the chosen two were built. In `bench`, an answer that matches no received event waits until the stream reaches the response's token. One consumer per shard keeps per-key state and the others compare a hash with it. Writers and consumers exchange nothing during the run: a transaction is a function of its id, and outcomes are bit sets that are compared at the end.

## What the first tests missed

- The Java client drops duplicates by token and avoids faulty nodes, so it would hide a reused token or a wrong answer from a deposed primary. Fault tests therefore also stream and read from every node over HTTP.
- The first test of the read gate still passed with the gate removed: the row was not cached, so the read timed out on the paused MySQL, which is retryable too. It now caches the row's absence first.

## A failure of the test itself

The first pass over all 88 faults found no wrong answer, but two of five clusters broke the 5 s limit on another shard's delay (358 and 176 records). The reported examples were all from the run's first seconds, on a heavily overloaded machine. The lag had started before the first fault, and some writer threads returned 3 s after their events had been delivered, which points to the cold test JVM. Faults now start only after every observer has caught up. The limit, the workload and the seeds stayed the same.

## What the long set found

Commit `8b09927`, on 25 machines: 500 faults, 282 of them failovers, 2,754,914 acknowledged writes, 32,335,248 events, 17,738,268 reads and 1,471 snapshots. A 26th machine was released before it finished. No write was lost and no copy diverged, but two answers were wrong:

- One snapshot lacked two rows. Their checksums identified them, and both changed within three positions after the snapshot's end. A chunk drops rows that change while it is read, and the snapshot had reported its end before their events. Fixed in `30ed4a5`.
- After an administrator set `rpl_semi_sync_source_timeout=1`, the node took 115 ms to fence MySQL. In that time a SQL read on the primary returned a commit that had no quorum yet, six positions beyond the response's token. The node now checks those settings after such a query.

A check of versions alone would have passed both. An earlier attempt aborted on 14 of 26 machines with port collisions, because temporary ports overlapped their ephemeral range.

After those fixes, `e10f672` passed the same plan on all 26 machines: 520 faults, 288 failovers, no violation. Each of the two bugs had appeared once in 500 faults, so this pass alone is weak evidence for the fixes. The only change to the harness was that its proxies now refuse connections to a dead node. Before, they hid the early election that a refusal starts.

## The load generator's own pauses

With 300 consumers the generator allocates about 1 GB a second, half of it in the client's frame buffers. Under G1 with a growing heap, its pauses were 20 to 500 ms about once a second on a busy machine, and they counted as latency. Once a backlog had promoted one version of a busy key, its link to the next kept the whole chain alive; decided versions are now unlinked. `bench` also has a fixed, pre-touched heap. The two changes were not measured apart on a quiet machine.

## Five clusters on one machine

`ad9bba5` ran 400 faults with seed 1, five clusters at a time on 32 cores. CPU pressure was about 80%, and one JVM held the clients of
all five clusters. Three of 20 clusters failed. No limit was changed, and nothing was rerun.

| Cluster seed | Late stream | Preceding fault, on that node | Lag at its end | Other shard's fault | Events above 5 s | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| 1000040 | `http-s1-a` | `stop-both-in-promotion` | 6.6 s | `kill-node-primary` | 1,834 | 6.5 s |
| 1000080 | `http-s0-a` | `stop-both-in-rewind` | 11.3 s | `stop-mysql-in-clone` | 2,465 | 8.1 s |

Both backlogs preceded the other shard's fault. The test starts a fault 1 s after all copies serve, without waiting for the observers.
The two streams then often received only 150 to 700 events/s while about 370 or more arrived, so writes that started after the
recovery were late too. The Java consumers of those shards stayed below 1 s.

The histories do not show whether the node or the observer was slow. Socket queues were therefore sampled once a second in ten later
clusters, outside each shard's own faults. The count is the client's receive queue plus the node's send queue on a node's HTTP port:

| Smallest lag of the node's observer in that second | Samples | With more than 5 kB queued | Median per cluster and lag range |
| --- | --- | --- | --- |
| Below 0.2 s | 7,581 | 3,065 | 0 |
| 0.2 to 1 s | 15 | 15 | 0.3 to 2.0 MB |
| Above 1 s | 8 | 6 | 0.4 to 2.7 MB |

In those samples the node had usually sent the events, and the observer had not read them. That suggests a starved test client, but the two
failures were not sampled. One cluster per machine would separate the causes.

Seed 1000200 reported 63,783 rows that the consumer group never handled, which first looked like lost events. The group had handled 12 events.
The start token was position 27 and the first workload event 29 on both shards, instead of 28. In a running cluster with that gap on one shard,
position 28 was a second start marker: `writeMarker` writes again whenever a poll returns without the marker, probably here with the table's DDL event.
`GroupObserver` took any marker for the end and closed the group. It now ends only at the end marker.

## Where the late events waited

The failure was reproduced on `fb304de` with one cluster, pauses in a rewind or promotion and kills of a primary. Each node had two observers in
the same JVM: the original, on the JDK's `HttpClient`, and a copy that read a blocking socket. Five clusters in one JVM were imitated with a
session at nice 7, which has a fifth of the scheduling weight. The delays exclude each shard's own faults. Each row is one run.

| Cores, the clients' weight | Run-queue wait per wake-up in ms: clients, nodes | `HttpClient`: worst, events above 5 s | Blocking socket | Java consumers |
| --- | --- | --- | --- | --- |
| 6, 1 | 2.05, 0.62 | 1.0 s, 0 | 0.4 s, 0 | 0.7 s, 0 |
| 6, 1/5 | 3.20, 0.32 | 1.7 s, 0 | 0.9 s, 0 | 1.1 s, 0 |
| 4, 1/5 | 6.64, 0.36 | **9.0 s, 10,096** | 2.7 s, 0 | 2.0 s, 0 |
| 4, 1 | 6.34, 0.79 | 3.6 s, 0 | 0.8 s, 0 | 0.8 s, 0 |
| 4, 1, no wait for the history's lock | 7.81, 0.86 | **7.9 s, 2,228** | 1.6 s, 0 | 1.4 s, 0 |

Both bold runs failed promise 6 as the campaign had, with the stream of the node paused in its rewind. The events waited in the test client:

- **`HttpClient` is the cause.** It passes each socket read of 16 KiB, about 18 events, through its selector and executor threads to the reader, in
  lock-step. Late observers received 130 to 1,000 events/s and used 1% of a core. Whenever one reconnected more than 1.5 s late, a separate process
  requested the same token from the same node. In the third row it caught up in 106 ms at the median of 110 probes, with 2,651 events. In the last row
  it read 4,603 events in 121 ms, while the observer needed 10 s to catch up. The slowest probes took 5 s, at the start and during faults,
  because a probe also waits until the writers are back on schedule.
- **The scheduler magnifies it.** Linux's autogroups give each session an equal weight. Every node, MySQL server and gateway is a session, so
  the clients of five clusters had one share in 66, although they use about a quarter of the CPU time.
- **The history's lock adds to it.** Late observers spent up to 40% of their time in `append`, and up to 16% without the wait for the lock.
  Removing that wait did not prevent the failure.

The guess that the node's pacing or fairness delayed the stream was wrong, and so was the first reproduction, whose 6 cores left too much slack.

The replacement reads streams from a blocking socket, runs each cluster's clients in their own JVM and session, and appends without waiting.
The 5 s limit, the seeds, the schedules, the workload and the 1 s between faults are unchanged. Waiting for the observers between faults was
rejected, because it would hide a node that replays slowly. `IsolationCheckIT` pauses one replica of the other shard for 5.5 s and gets 504 violations.

That test's first run, on cores shared with builds, reported a Java consumer instead, which had been up to 20 s late since the JVM's start. The wait before
the first fault had covered only the HTTP streams, until then the slowest clients. It now includes the Java consumers' read-backs.

On `081f3c9`, the clusters 1000040, 1000080 and 1000200 passed at the first attempt, one at a time on 18 cores that other work kept at a load average of 130 to 180.

## Profiles

New scenarios in the existing list would have changed every seed's shuffle, so they are in separate profiles. Each has run on JDK 25 without a
violation: 18 and 8 faults of `clients`, 20 of `eviction`, and 7, 7 and 9 of `production`.

- In the first `clients` run, the cluster passed although every write to the cascading tables failed with `No database selected`. The required count of
  cascade events exposed that.
- `production` never reached its first fault on cores shared with builds, where it committed about 350 tx/s a shard. On 14 cores with the default key
  skew it passed, but with a median commit latency of 5 s. The hottest row then takes 105 serial commits a second, so the profile now has the skew
  of the sizing benchmark. With that, another seed and no loop disks, the median was 15 ms.

## All profiles on one commit

`361652e` ran 300 faults of all 119 kinds on 16 clusters, with the options that docs/performance.md listed then.
All passed at the first attempt: 151 failovers, 2,506,831 acknowledged writes, 24,278,514 events and 14,203,248 reads. No limit, seed or workload was changed.

- The three clusters that had failed on `ad9bba5` passed, again five at once on 32 cores. Only 10 of that plan's 20 clusters ran.
- The two bugs of `8b09927` had each appeared once in 500 faults. A run of 300 misses a bug that rare about half of the time.
- The campaign reports commit pauses after a node's fault without limiting them. Two faults of the primary alone exceeded the 2 s target:
  `stop-mysql-primary` with 2,028 ms and `disk-stalled-primary` with 6,839 ms.
- Killing or terminating a node in its promotion paused commits for up to 9.4 s. In the one case examined, two nodes were down for 6 of its 8.5 s.
- Queries behind the cache were rare outside `nodes`: 386 against 2,215. `production` recovered no prepared XA transaction; the other profiles recovered 24.
- No test checks the limit of 5% on hedged reads. The campaign checks their answers but does not count them.
