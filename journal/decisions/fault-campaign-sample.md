# A sample of the fault campaign

## Problem

No fault profile had run since compact frames, routing by delay, gateway pools, handovers, the applier's queue, narrow quarantines, the archive and observers.
Earlier attempts on 4 cores never reached their first fault. The complete plans are 517 clusters, an estimated 350 core-hours, and 12 cores were free for an hour.

## Options

| Option | Result |
| --- | --- |
| Whole clusters of the default plan, two at a time | The cores were 99% busy. 20 faults took 8 to 11 minutes, and a `repair` fault 25 to 90 s |
| Profiles with extended checks one at a time | A `repair` fault took about 20 s, and the cores were still 85% busy. Chosen for those profiles |
| Three clusters at a time | Not tried, because two saturated the cores |
| Windows of the plan (`fault.skip`, `fault.count`) | Chosen where a whole cluster did not fit, so that each profile ran |

Clusters and windows were picked greedily, by the number of scenarios that no earlier pick had. No limit, seed or workload was changed. Only the failed cluster was repeated.
[Performance](../../docs/performance.md#answers-under-faults) has the selections and counts: 146 faults in 12 clusters.
The guess that so many changes would break the product at once was wrong. The sample is too small to show the absence of rare bugs.

## The one failure

`repair` with `fault.skip=302` and `fault.count=5` failed on dd7a80df in its third fault, `empty-disk-primary-in-quarantine`, with at least 269 stale answers. The first came 250 ms after the test's own
`force-promote --accept-data-loss`, after which they are allowed. The test looked for that promotion in the log by its table's name. The emptied node had replayed the log and quarantined the
previous fault's table again, and the line names only the first table: `unlogged_1.parent and 1 more`. The same search could have missed a promotion beside an exact copy.
`RepairFaults` now counts every promotion that is logged during the fault. With that change and the same server code, the same window passed. A review found that this accepted a promotion for another table or shard, so the test now also requires its own table's mark on each node, and a node of its own shard.

## What the logs showed

The campaign does not limit the pauses of the shard that has the fault. These are from saturated cores.

- A kill or SIGTERM during a promotion, which leaves two nodes down, paused commits for 17 to 18 s. In the case examined, the first restarted node connected after 8 s, and a second copy had data 8 s later.
- A kill of the primary during a quarantine or repair paused commits for 8 to 25 s, because the shard waits for the only exact copy.
- `slow-mysql-primary` handed over after 28 s instead of 5 s. MySQL was stopped for 70% of the time, but its run share was still 71% at the request. The estimator subtracts the time in run queues, which probably hid the stops.
- One new shard logged `A recovery may have lost writes; the log forks after position 0` at its first promotion, before it had any write. That was not diagnosed.

## Scenarios that did not run

Each is listed under the first profile that has it. A scenario that ran in one profile did not necessarily run in the others.

| Profile | Scenarios |
| --- | --- |
| `nodes` | `empty-disk-primary`, `empty-disk-without-leader`, `kill-both-in-clone`, `kill-both-in-rewind`, `kill-mysql-in-clone`, `kill-mysql-in-promotion`, `kill-node-in-acknowledgment-stall`, `kill-node-in-promotion`, `kill-node-in-rewind`, `old-disk-primary`, `old-disk-replica`, `partition-long-replica`, `partition-outgoing-replica`, `partition-replica`, `reboot-all`, `setting-binlog_row_image=MINIMAL`, `stop-both-in-acknowledgment-stall`, `stop-mysql-in-promotion`, `stop-mysql-in-rewind`, `stop-mysql-replica`, `stop-node-in-acknowledgment-stall`, `stop-node-in-promotion`, `stop-node-primary`, `stop-node-replica`, `term-both-in-acknowledgment-stall`, `term-both-in-rewind`, `term-mysql-primary`, `term-node-in-promotion`, `term-node-in-rewind` |
| `clients` | `all-gateways-partition-from-shard`, `client-partition-both-replicas`, `client-partition-replica`, `gateway-partition-from-clients`, `gateway-term` |
| `repair` | `disk-power-loss-all-in-repair`, `disk-power-loss-primary-in-quarantine`, `disk-power-loss-primary-in-repair`, `disk-power-loss-replica-in-quarantine`, `disk-power-loss-replica-in-repair`, `empty-disk-primary-in-repair`, `empty-disk-replica-in-repair`, `kill-mysql-primary-in-quarantine`, `kill-mysql-primary-in-repair`, `kill-node-in-clone-in-repair`, `kill-node-in-promotion-in-repair`, `kill-node-replica-in-quarantine`, `kill-node-replica-in-repair`, `old-disk-primary-in-repair`, `old-disk-replica-in-quarantine`, `partition-primary-in-quarantine`, `partition-replica-in-quarantine`, `reboot-all-in-repair`, `reboot-primary-in-quarantine`, `reboot-primary-in-repair`, `reboot-replica-in-repair`, `stop-mysql-primary-in-quarantine`, `stop-mysql-primary-in-repair`, `stop-mysql-replica-in-repair`, `stop-node-primary-in-quarantine`, `stop-node-primary-in-repair`, `stop-node-replica-in-quarantine`, `switchover-in-repair`, `term-mysql-primary-in-quarantine`, `term-mysql-primary-in-repair`, `term-mysql-replica-in-quarantine`, `term-node-primary-in-repair`, `term-node-replica-in-quarantine`, `term-node-replica-in-repair` |
| `slow` | `slow-both-primary`, `slow-node-primary`, `slow-replica`, `stalling-mysql-primary`, `stalling-node-primary`, `stalling-primary-in-switchover` |
| `pools` | `all-gateways-pool-stop`, `gateway-pool-kill`, `pool-rolling-restart`, `whole-pool-kill`, `whole-pool-stop` |
| `zones` | `kill-source-in-balancing`, `kill-target-in-balancing`, `kill-third-in-balancing`, `silent-zone`, `term-target-in-balancing` |
| `observers` | `erase-observer`, `failover-without-observer`, `kill-observer`, `old-disk-observer`, `partition-observer-from-replicas`, `partition-observer-with-primary` |
