# A slow primary hands over

## Problem

In a fleet of 48 shards, two of the three slowest shards for commits had a primary whose host withheld 2.2 and 3.5 of its 6 cores. Their commit p99 was 467 and 324 ms, against 41 for the median shard. On one machine, a primary that was stopped for 70 of every 100 ms committed at 48 / 170 ms (p50 / p99), and one that was stopped for 900 of every 1,000 made 240 to 630 commits a second. Its heartbeats came just often enough, so it kept its role, nothing alerted, and `switchover` failed on it.

## The signal

A move must not follow anything that would move with the role.

| Option | Outcome |
| --- | --- |
| Commit latency | Not built. Lock waits, hot rows and overload raise it on any machine. It became a metric and an alert instead. |
| The lateness of a timer | Not enough: an overloaded primary's threads wait for a core, and its replicas' do not. |
| **That lateness, minus the thread's time in a run queue and in garbage collections** | Chosen. What remains is time in which the process could not run at all. |
| A ping of MySQL, minus the JVM thread's run-queue time | Wrong, found by reading before the overload runs. With autogroup scheduling, MySQL is another group with its own run queue. |
| **A ping, minus the longest run-queue time of any MySQL thread** | Chosen. The ping's thread cannot be identified without the performance schema, so this is an upper bound. The threads are read only while pings are slow. |
| **Steal time as a share of steal and busy time** | Chosen, because idle cores have no steal time. The two slow primaries above have about 52% and 64%, and the median one 9%. Only a unit test covers it: nodes on one machine share the value. |
| **The shortest round trip to any peer in 2 s** | Chosen. It is the quorum's round trip if that node leads, and the minimum omits queues. Only the simulation covers it. |
| Run-queue time that other processes cause | Left out. On a shared machine, a primary's own threads delay it more than its replicas' delay them, which looks the same. A competing process or a CPU quota therefore moves nothing. |

The first version subtracted twice the run-queue time, slept 10 to 40 ms, and took the larger of the stall and steal shares. On a busy machine, a primary that ran 30% of the time then had a run share of 0.56 against 0.90 to 0.94, barely the required ratio of 1.5. With a factor of 1.25, sleeps of 5 to 30 ms and the product of both shares, it had 0.38 against 0.87. The three changes were not measured apart.

## Who acts

A replica judges, because a slow primary is late in judging too. Its request is a field of the status that the primary polls anyway, so there is no new message. A node of e2265c8d omits the fields, and is thus neither judged nor asking; no capability is needed, and a downgrade stays possible.

The primary responds with an ordinary switchover, which keeps every guard of that operation. An election against a running primary is a crash for it, so a replica starts one only if all of these hold:

- It has asked for 4 s, and the primary's run share is at most 0.25.
- It has no marks, has applied its whole log, and the third node is a replica.
- No prepared XA transaction has a result that only the primary has.

A cause of a quarantine can still be in flight. The recovery point covers the known causes, and the deposed primary now flushes InnoDB before its MySQL is killed, which covers transactions on which the appliers fail. Its successor then waits for it, as after any crash.

A switchover that had waited for such an XA transaction transferred as soon as it was committed, on a report from before the commit. The target then got its marks and handed back, which left the shard without a primary for 5 s. The switchover now waits until the target reports that commit.

Each node copies its peers' records of handovers. A record is keyed by its term and never updated: copying ages back and forth would renew it by each report's delay, for ever. The first design excluded a node that had been left for 15 minutes. After two handovers, a third slow primary would then have had no successor, so such a node now only asks 2 s later, and a backoff prevents oscillation. [Both were shortened later](#handing-over-when-commits-suffer). `HandoverStatus.wasSlowPrimary` is for whatever balances primaries.

## The handovers of the full-size run

The [full-size run](main-job.md#full-size-with-pools) had 19 primary changes in its 2 minutes, and three in the 5 s before them. **All were switchovers by this rule,** none by the balancer or an election.
Steal is a percentage of steal and busy time, as the mean of the 5 s before and the 5 s after. Times are in ms. The run recorded no latency by shard and second, so the last column is the whole run's.

| Shard | Second | Reported run share | Steal: old primary | New primary | Third node | Request to transfer | Transfer to primary | Commit p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | -4.7 | 51 | 46, 25 | 7, 2 | 36, 9 | 430 | 240 | 2,023 |
| 9 | -4.3 | 49 | 48, 22 | 8, 1 | 18, 7 | 250 | 250 | 78 |
| 30 | -3.4 | 44 | 52, 42 | 5, 10 | 40, 51 | 300 | 250 | 70 |
| 20 | 4.0 | 34 | 59, 10 | 2, 1 | 64, 53 | 180 | 160 | 1,507 |
| 39 | 5.4 | 52 | 47, 11 | 5, 1 | 51, 45 | 200 | 240 | 610 |
| 6 | 15.7 | 29 | 71, 50 | 15, 3 | 46, 11 | 230 | 250 | 2,376 |
| 4 | 17.3 | 56 | 40, 20 | 2, 0 | 3, 4 | 290 | 200 | 844 |
| 2 | 45.1 | 56 | 50, 18 | 1, 0 | 1, 2 | 160 | 200 | 352 |
| 18 | 46.6 | 59 | 46, 19 | 4, 7 | 41, 31 | 250 | 200 | 868 |
| 28 | 52.8 | 69 | 43, 16 | 0, 0 | 14, 3 | 260 | 160 | 126 |
| 1 | 55.7 | 30 | 66, 33 | 10, 2 | 45, 22 | 390 | 230 | 3,850 |
| 29 | 65.5 | 40 | 61, 9 | 21, 7 | 58, 45 | 120 | 270 | 387 |
| 4 | 76.0 | 61 | 62, 19 | 2, 2 | 29, 5 | 170 | 220 | 844 |
| 23 | 81.4 | 42 | 57, 37 | 15, 0 | 52, 35 | 320 | 170 | 279 |
| 37 | 83.8 | 49 | 43, 32 | 3, 1 | 5, 7 | 310 | 140 | 67 |
| 38 | 84.0 | 63 | 35, 27 | 3, 0 | 0, 0 | 250 | 120 | 2,261 |
| 41 | 85.0 | 30 | 59, 41 | 2, 1 | 53, 33 | 490 | 200 | 346 |
| 16 | 92.0 | 63 | 50, 27 | 2, 1 | 37, 23 | 150 | 210 | 297 |
| 44 | 106.2 | 37 | 61, 52 | 7, 17 | 13, 15 | 200 | 200 | 228 |
| 14 | 111.3 | 47 | 49, 14 | 7, 0 | 45, 29 | 390 | 230 | 541 |
| 3 | 119.0 | 47 | 54, 68 | 15, 7 | 7, 8 | 480 | 190 | 815 |
| 32 | 119.5 | 52 | 47, 37 | 10, 6 | 34, 30 | 150 | 200 | 114 |

- **The handovers cured backlogs, 5 to 7 s after these began.** The fleet's commit p99 by second shows the worst shard. For shards 1, 6 and 20 it peaks at the writes that the old primary sent last, and then falls by 0.45 s a second. So a healthy primary commits 1.8 times the offered rate, and one with 70% steal about half of it.
- **A few were needless.** Shards 9, 30 and 37 had a commit p99 below 80 ms with the handover, so their steal did little harm. Such a handover shows as one second with a p99 of about 0.5 s.
- **Every successor was much better,** and stayed so. The old primary's steal halves once it is a replica, so a replica looks better than it would be as the primary.
- **Some of the tail is the load generator.** In the last 12 s, nine of 24 writers' machines had 55 to 77% steal. Shard 38's backlog probably dates from then, when its primary had under 5%.

So the wait had to go where commits suffer, and the move where they do not.

## Handing over when commits suffer

The primary now also reports its mean commit latency. That alone moves nothing, for the reasons above. Together with a run share that is 25 points below a replica's, it shortens the wait to as little as 0.2 s.
Both values are medians of five samples of 250 ms, because a mean would follow a single stall that is already over. Without slow commits, steal time no longer counts; stalls and round trips do as before.
The threshold of 12 ms plus a round trip lies above the run's usual primaries, nine in ten of which had a mean of 3 to 9 ms. It is absolute, so on a disk whose fsync takes 10 ms, steal time alone suffices.

`StolenCoresSimulationTest` replays the steal of the run's 144 machines through the production estimator and role machines. A fluid queue stands for the writers. Its capacity is 1.9 times the offered rate times the run share, and its latency 4 ms over the squared run share.
The old rule gives 15 changes and a longest backlog of 4.6 s in it, against 19 and 4.1 s in the run. The recording does not follow the simulated roles, and the model has no slow replica, writer or compiler.

| Policy; a pause of 200 ms after the promotion unless stated | Shard-seconds with a wait over 100 ms | Changes | Longest backlog, s |
| --- | --- | --- | --- |
| No handover | 652 | 0 | 39 |
| The old rule: 5 s, and a backoff from 30 s | 170 | 15 | 4.6 |
| The first version: slow from 8 ms plus two round trips | 80 | 62 | 2.2 |
| That with a pause of 400 ms; of 100 ms | 113; 65 | 62 | 2.4; 2.1 |
| That with a gain of 15 points; of 35 | 98; 81 | 88; 34 | 2.2 |
| That from 4 ms; from 14 ms | 81; 52 | 67; 28 | 2.2; 2.1 |
| That with the median of three samples | 71 | 60 | 2.2 |
| That with half of the intervals between handovers | 80 | 63 | 2.2 |
| The second version: from 12 ms plus a round trip | 65 | 40 | 2.1 |
| That with a pause of 400 ms; of 100 ms | 89; 54 | 40 | 2.3; 2.0 |
| **The chosen rule, graded by the latency,** with a pause of 400 ms | 90 | 23 | 3.0 |

One percent of the run is 58 shard-seconds, so **the chosen rule does not bring the p99 below 100 ms, even in the model.** The threshold of 14 ms looks best only because the model's queue starts to grow exactly there, and does no harm before.
Three samples would also follow two unlucky ones on an oversubscribed machine, and were not chosen.

The second version ran on 16 shards of separate machines, where the commit p99 was 36 ms. **Its one handover in the measured minute caused the only two seconds above 210 ms,** at 594 and 541.
The mean commit had taken 16 ms, which builds no backlog. From the transfer, the election took 40 ms and the promotion 135, without the later warm-up; the rest was probably the writers' handshakes.
So evidence now grows with the fifth power of the latency: 15 ms must last for 21 s, 20 ms for 5 s, and 30 ms for 0.7 s. That grading has run only in the simulation.

The backoff from 30 s would have blocked most second moves. The n-th latest handover must now be 4n² s old, which allows three in 36 s and 30 in an hour.

## Why `switchover` failed

| Cause | Fix |
| --- | --- |
| After a stall of 500 ms, every report was too old, so "no replica is reachable", or "no peer became the primary" | It waits while the report is not stale |
| The target had 250 ms, and then up to 1 s, to report a position. Each stall used up that time, and the awaited position moved on. In the first run at 10%, the primary therefore did not respond for 4 s, and lost an election after 10.3 s | The node's own stalls do not count |
| The command took one status request of 1 s for the truth, and an error or a lost response for a failure | It looks for the primary for 10 s, and reports what the shard's state shows |

## Results

One shard on 4 cores of a machine with a load average of 30 to 55, 500 tx/s, 4 consumers, every answer checked. Single runs; the time is from the first stall until a replica reports that it is the primary.

| Stopped | Run share: primary; replicas | Result |
| --- | --- | --- |
| Node and MySQL, 70 of 100 ms | 0.38; 0.87 | Switchover after 7.0 s |
| Node and MySQL, 900 of 1,000 ms | 0.11; 0.92 | Switchover after 8.2 s |
| MySQL, 900 of 1,000 ms | 0.13; 0.95 | Switchover after 7.1 s |
| MySQL, 70 of 100 ms, first version | 0.56; 0.90 | Switchover after 11.6 s |
| Node and MySQL, 70 of 100 and 900 of 1,000 ms, with `switchover` after 1 s | | The command succeeds after 1.5 and 4.1 s |

| No move | Median run share: primary; replicas |
| --- | --- |
| 100 sessions compute hashes on the primary, each node on one core, 40 s | 0.98; 0.97 |
| 256 writers offer 30,000 tx/s, all nodes on the same cores, 40 s | 0.66; 0.66, which is the machine's steal time |
| The same, each node on one core, 40 s | 0.96; 0.96 |
| 256 writers wait for the locks of a few rows, 30 s | 0.81; 0.80 |
| All three nodes are stopped for 70 of 100 ms, 25 s | 0.39; 0.40 |

The probe's thread takes 0.01 cores.

The fault profile `slow` has no complete run. With the extended load on 4 cores, its observers never caught up, so it got the load of `nodes`. At a load average above 200 on 32 cores, a MySQL that was stopped for 70 of every 100 ms then kept its role for the whole 2 minutes. The cause was not isolated. The run-queue time that is subtracted can hide such stalls, and the injector starts a process for each signal, which distorts its periods at that load.
A later attempt, on 4 cores while the load average rose to 150, injected no fault: in both clusters the observers did not catch up before the first one.

## The expected failover time

`failover_expected_seconds` showed 1.3 while a follower's log was 25,000 entries behind, and while both replicas had quarantined tables. After a failover, the two followers are the only quorum, so the estimate now adds the slower one's log lag, counts only successors without marks, and is infinite while a peer is missing. Bounding the lag instead would let one slow link limit all commits, although the other follower forms the quorum.

## With a node lost

The rule first required the third node to be a replica. With a zone lost on 16 shards, a machine with a run share of 32% won an election, and committed about 40% of the offered rate for a minute while its only peer was idle.
The writers' backlog reached 24 s, and fell once the third node had returned and taken over. A switchover needs only the two nodes, so now only the forced election needs the third.
The starved machine then stays in each quorum and is the only replica, whose backlog [flow control tolerates](starved-commits.md#flow-control-with-a-lost-node).
