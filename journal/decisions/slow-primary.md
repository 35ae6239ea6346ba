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

Each node copies its peers' records of handovers. A record is keyed by its term and never updated: copying ages back and forth would renew it by each report's delay, for ever. The first design excluded a node that had been left for 15 minutes. After two handovers, a third slow primary would then have had no successor, so such a node now only asks 2 s later, and the doubling backoff prevents oscillation: at most seven moves in the first hour. `HandoverStatus.wasSlowPrimary` is for whatever balances primaries.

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

## The expected failover time

`failover_expected_seconds` showed 1.3 while a follower's log was 25,000 entries behind, and while both replicas had quarantined tables. After a failover, the two followers are the only quorum, so the estimate now adds the slower one's log lag, counts only successors without marks, and is infinite while a peer is missing. Bounding the lag instead would let one slow link limit all commits, although the other follower forms the quorum.
