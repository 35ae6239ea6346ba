# Commits through a lost zone, slow replicas and restarts

`experiments/link-pacing/run_faults.py` runs one shard in network namespaces with TLS and a round trip of about 3 ms, at 1,458 tx/s with 128 writers and 12 consumers.
Unless stated, figures are from 32 quiet virtual cores, of which each node had 4. Latency counts from the scheduled time. No answer was wrong.

## A silent primary

The primary's node and MySQL are frozen for 15 s, and then killed and restarted. The builds alternated; one of the old build's three runs exceeded the time limit without a result.

| ms | Roofline | 8d554c12 | With the two changes below |
| --- | --- | --- | --- |
| Until a new leader | 1,000 | 1,070 to 1,090 | 1,100 to 1,150 |
| Until it is the primary | 1,020 | 1,150 to 1,210 | 1,230 to 1,280 |
| Commit p99 of the fault's second | 1,060 | 2,089, 2,056 | 1,573, 1,368, 1,450 |
| Of the next two | | 1,106 and 432; 1,180 and 549 | 1,130 and 541; 1,008 and 319; 1,122 and 430 |
| Before the fault | | 15 | 16 to 18 |
| The worst second from 10 s on, with the return | | 46, 48 | 38, 36, 46 |

The roofline is the election timeout, three round trips for the election, and a handshake of about ten. Between two and six of the last 26 seconds exceed twice the earlier p99, mostly while the returning node starts and catches up. Some seconds before the fault do too.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Each of the benchmark's 128 threads took a write and then opened its connection, so the oldest writes waited for the last handshakes | A write takes any open connection, as with a pool | Not measured apart. This corrects the measurement, and makes no application faster |
| Connector/J loads the trust store for each connection, and PKCS12 derives two keys | JKS | 4.3 to 7.7 ms of CPU per connection became 0.03 to 0.08 |

Connections did not stay on the frozen primary: the data source aborts them when a successor is announced. The backlog takes about 2 s to drain, at some 2,300 tx/s, probably because the new primary's capture has not been compiled yet.

## A rolling restart and its switchover

In the same runs, a second shard had `rolling-restart`. Each node took 19 s to serve again. The measured time covered both replicas' restarts and ended before the switchover, whose times are from the logs. The product is the same in both columns.

| ms | Roofline | 8d554c12 | The later build |
| --- | --- | --- | --- |
| The worst second's commit p99 | 15 | 37, 51 | 48, 46, 46 |
| The worst second's read-back p99 | 25 | 106, 79 | 102, 101, 66 |
| From the transfer to the new leader | 10 | 61, 71 | 64, 74, 63 |
| From there to the new primary | 5 | 148, 140 | 126, 137, 160 |

**The target of 100 ms is just missed, and the switchover is no shorter than before.** The worst second is the one in which the second replica stops, and its consumers move to the first, which has served for under a second.
A stopping node announces that it no longer serves, but does not wait for its consumers to leave. We did not try that, nor a wait in which the restarted node warms up.

Three traced promotions on an overloaded machine give only proportions. Attaching the capture took 78% and 84% of a JVM's first promotion, and 48% of a second one. The catalog read alone took 42% and 30%, against 18%.
Every promotion in a rolling restart or a return to a zone is a first one, so loading the capture's classes on replicas is the next thing to try.

## Flow control behind one slow replica

In a fleet, a shard with 1,822 tx/s committed about 190 too few while its primary was idle. That is a tenth, and the reserve for a replica that catches up is a tenth.
The reserve began when the lagging replica's rate was within 10% of the commit rate. A replica with any constant lag meets that condition, because it applies exactly what is committed. Open-loop writers then queue without bound.

`FlowPolicyTest` has the cases, at 1,822 tx/s. The figures are the seconds for which commits were held back.

| Case | Before | After |
| --- | --- | --- |
| One replica stalls for 1.2 s, and can apply 1,650; 1,822; 1,950 tx/s. 60 s | 39.8; 6.8; 3.9 | 0 |
| One is slow and stalls, and the other stalls for up to 0.7 s every 2 s. 80 s | 44 | Below 0.1 |
| A burst after a failover, with one replica | 0.3 | 0 |

- The reserve now needs a current replica that is itself saturated, and a lagging one that would gain. Its periods grow from 8 to 60 s, so that a short saturation does not limit a minute.
- A limit starts only if the backlog grows beyond 0.8 s, exceeds 2 s, or stays above the target for 3 s.
- With more frequent periods, the backlog overshot to 1.035 s at the end of one, above the test's 1 s. We first blamed the later start of the limit, which changed nothing. The limit now rises to 1.5 times the rate for a second.

A follower's log lag is not bounded, because that would let one slow link limit all commits. It [counts in the expected failover time](slow-primary.md#the-expected-failover-time), which has an alert.

## Consumer groups

`experiments/group-failover/run.sh`, one run on 4 busy cores. 15 groups had 10 real members, and 2,850 members of 285 groups only sent heartbeats. When the primary froze, the longest time without an event was 1,480 ms, of which the writer's pause is nearly all, and no owner changed.

3,000 real members in one JVM did not work on those cores: each has a thread that wakes every 25 ms. On 32 cores they had [the same result](mixed-traffic.md#other-cases).

## The applier on a starved host

In a fleet, a replica that had half of its cores withheld applied a tenth of the load, with four workers that its backlog had started. Workers commit in order, so all wait whenever the host withholds the core of one.
`experiments/stolen-cores/measure_applier.py` pins the applier's threads, and takes each core at random times. MySQL 9.3.0 on 4 cores of a busy machine, one sample of 2 s each:

| tx/s | 4 workers | 1 worker | 1 worker, `replica_parallel_type=DATABASE` |
| --- | --- | --- | --- |
| Nothing withheld | 8,002 | 6,838 | 7,897 |
| A quarter withheld | 1,390 | 2,942 | 3,355 |

Without disk reads, workers now start only at a run share of 0.85, and stop below 0.75. `DATABASE` lets the coordinator queue work, but it is deprecated and needs `replica_preserve_commit_order=0`, so it is not used.
