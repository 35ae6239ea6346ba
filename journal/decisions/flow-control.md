# Flow control, clones and a stalled disk

## Problem

All earlier tests used tables that fit in memory. With 20 million rows, 70 s of heavy writes left the replicas so far behind that killing the
primary paused writes for 13.7 s. The backlog was also stored a second time as relay logs.

## Where to delay

| Option | Verdict |
| --- | --- |
| Withhold acknowledgments | Not built. The delayed transactions are already in the log, so they add to the backlog, and it needs a timer. |
| Stop at a high backlog and resume at a low one | Not built. Reports are 100 ms apart, so writers would see pauses of that order. |
| **The capture thread waits before it appends a group** | Chosen. Without a limit it costs two uncontended locks per group. |

The inputs are the `visible` positions that peers already report, so replicas of the previous release need no change.

## The rule

The backlog in seconds is the count of unapplied transactions over the apply rate of the last 2 s. The limit is that rate times
`sqrt(0.4 s / backlog)`, and falls in inverse proportion above 0.63 s. `FlowPolicyTest` runs the production classes against modelled replicas.

| Version | Result in the model |
| --- | --- |
| The square root at every backlog | With an apply rate that jumps between 2,500 and 5,500 tx/s and stalls of 0.3 s, the worst backlog was 1.71 s, just above the test's limit of 1.7 s. The steeper branch passes. |
| The highest limit of either replica | A replica that had just died kept its unlimited rate for 1.5 s. The other fell 2.0 s behind, and was then treated as catching up. Replicas with recent progress now go first. |

We first blamed the second failure on the length of the reserve's period, and doubling it changed nothing.

**The reserve.** 90% of the lagging replica's own rate would let one slow machine set the shard's rate. 90% of the current replica's rate shrinks
to zero, because that replica applies only what the limit admits. So the rate is measured for 2 s without the reserve, and then fixed for 60 s, or
for 15 s if the writers did not saturate the replica. A rise of the demand or of the capacity within a period is followed only as far as the
lagging replica's rate shows it.

**DDL and bulk transactions.** Exempting every stall of 0.25 s would also exempt page flushes, and the lag would grow without bound once they take a tenth
of the time. The primary therefore looks at the transaction on which the replica is stuck. Other stalls count after 1.5 s, because a cascade is tiny in the log.

**Switchovers.** They waited for a lag of 0.25 s, which a saturated replica never has now. The limit doubles up to 1 s, and a new leader keeps the
leadership while it is on course to finish within 1.2 s.

## Applier workers

The old rule stopped the workers after one 2 s sample below the single thread's one sample. Flow control would also have hidden its trigger, a growing
backlog. It now starts workers after 3 s with any lasting backlog, compares means of 20 s, and never stops them while pages come from disk and a backlog remains.

## First measurement

`benchmarks/large-data.sh`, one run on a 32-core machine whose load average was 40 to 150 from other work, so only the proportions mean anything.
205 MiB of table, 64 MiB of buffer pool, 128 writers, no wrong answer in 552,666 commits.

| Phase | Seconds | Applied tx/s | Longest pause, ms | Highest lag of the best replica, ms |
| --- | --- | --- | --- | --- |
| Native semi-sync | 20 | 1,542 | | |
| Steady | 20 | 1,480 | 324 | 1,147 |
| Backup | 13 | 1,296 | 383 | 835 |
| Rolling restart | 341 | 1,306 | 666 | 1,337 |
| Node replacement | 60 | 778 | 466 | 1,180 |
| Primary killed | 3 | | **2,394** | 566 |

Two restarted replicas needed 142 s and 78 s to catch up, about ten times their downtime.

The kill missed 2 s, and not for lag: the promotion took 0.3 s. One follower won the election, and 24 ms later the other, which had just voted
for it, started the next term with an older log. JRaft does not restart the election timeout when it grants a vote. That cost 1.2 s, and `VoteHandler` now does it.

## Which failed starts justify a clone

| Option | Verdict |
| --- | --- |
| Any three failures, as before | Three out-of-memory kills replaced good data. |
| A list of InnoDB's messages about bad data | Not built. Each missing message would leave a node down for good. |
| **A control experiment** | Chosen. A failure counts only if MySQL ended by itself, logged no lack of a resource, and then starts on empty data with the same options. It costs one initialization per failure. |

The clone plugin splits its donor list at the first colon, so no spelling of an IPv6 literal works. A loopback forwarder does, and TLS still runs from end to end.

## A stalled disk

The leader stepped down after 6 s without a stored entry. A plain timeout of 1 s would also fire while a large statement keeps the disk busy, and
abort that statement on every retry. The block device's count of completed writes tells the two apart. The leader resigns after one election timeout in which
that count, the log and a synchronous probe all stood still, if both peers' probes succeed. The old rule remains for file systems without such a count and for older peers.

With a frozen file system, four faults each on the busy machine, commits paused for 6,802 ms at the median and 7,326 at worst before, and 1,577 and 1,621 after.
