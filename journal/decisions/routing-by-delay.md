# Routing by measured delay

## Problem

At full size the tail was a few slow machines that kept their consumers. A client left a replica only after 250 to 600 ms without a response, so a replica that ran 40% of the
time, or was 100 ms behind, kept its half of them. Six classes with their own timers judged a node. When both replicas were slow, clients used the primary.

## Design

| Question | Choice | Rejected without a trial |
| --- | --- | --- |
| What to measure | Ask the standby for the active node's newest position, then the active node for the standby's. Each duration holds lag, pauses and the link | Commit times need synchronized clocks. Asking both for the next position hides the lag of the node that supplied it. `WAIT_FOR_TOKEN` suspends the applier's batching, and a gateway forwards it |
| When | Once a second at random times; ten times as often after an unusual gap, within a budget | At once during a gap, which samples only the active node's pauses |
| The verdict | A cumulative sum of the delays' log ratio, with a bounded step | A mean of the last samples, which one pause dominates |
| Whose queue is it | The node's, if the median of its clients is above that of the other node's clients | One client cannot tell its own link from the server's |
| Balance | Servers report their client counts, and clients move with a probability that follows the difference | A fixed random order cannot follow zones, a changed pool or a server's capacity |

Probes are 2.0 requests per client and second in the simulation, and 2.1 with a noisy round trip. At three packets each, 300 clients add about 900 packets/s to each of two replicas; that was not measured.

## The limit belongs to the server

`NodeHealthTest` runs 300 clients. Capacities are in clients; "slow" is the share of client time with a delay above 20 ms. Single seeds.

| Case | Each client keeps a limit per server | The server advertises one | Also: slow moves into a congested server, no early end of a limit |
| --- | --- | --- | --- |
| Capacities 75 and 1,000; 120 to 240 s | 1.0% slow, 395 moves | 0.0%, 30 | 0.0%, 30 |
| 75 and 250; 120 to 240 s | 98%, 610 | 1.2%, 54 | 0.2%, 61 |
| 120 and 200; 120 to 240 s | 74%, 480 | 0.5%, 32 | 0.0%, 6 |
| 100 and 100, so that no move helps; the first 60 s | 345 moves | 1 | 1 |
| 180 and 180, one returns after 10 s: its clients at 10 s | 219 | 254, late because of a bug in the balancing | 188 |

**A wrong guess:** that all clients see the same episode, and so keep the same limit. The slow server was evacuated within 2 s, before most standby clients had three samples. They saw an idle
server, and overloaded it again. The second column also compares the two servers' median delays, which is what stops the moves in the fourth row.

The case of 120 and 200 still takes two minutes to settle, because the backlog drains with 7% of spare capacity.

**Another:** that every client can measure. On separate machines, 120 of 159 subscriptions left a replica that was stopped 60% of the time within 4 s, and 30 stayed. Three consumer machines had
half of their CPU withheld, and in the simulation such a client's own delay hides the difference (44 clients remained after 10 s). A server now reports the share of its connections that avoid it,
and a client without a verdict of its own follows a majority. That was tested only in the simulation.

## Measurements

`benchmarks/slow-servers.sh MODE 600 24 7`: one shard, 600 tx/s, 24 consumers, every link through a proxy, 10 or 11 cores per mode on one 32-core virtual machine, Java 25. "Before" is 7b8c16f9, measured for
3 s instead of 7, alternately with 94f69ca7; other changes lie between them. Read-back p99 in ms from 5 s after the fault's start, in each of three runs. Without a fault it was 10 to 25, with a median of 12.

| Fault of one server | Replicas, before | Replicas | One gateway of three, before | One gateway | Two gateways |
| --- | --- | --- | --- | --- | --- |
| Stopped 60 of 100 ms | 73, 71, 71 | 12, 14, 11 | 73, 71, 70 | 13, 24, 13 | 14, 15, 29 |
| Stopped 200 of 400 ms | 218, 210, 208 | 21, 18, 16 | 210, 206, 205 | 34, 14, 18 | 24, 15, 20 |
| 100 ms behind | 181, 174, 177 | 10, 10, 13 | 109, 108, 108 | 9, 11, 13 | 11, 10, 13 |
| Half of the bandwidth | 7, 9, 10 | 8, 16, 49 | 9, 15, 13 | 12, 10, 34 | 13, 12, 17 |

The medians are within twice the control's, and four of the 36 runs are not. The old client also leaves a full link, through its hedges, and its return after 5 to 30 s lies outside these 3 s.

A first attempt at 1,458 tx/s was void: its eight writers could not sustain the rate, and their backlog was the latency.

## One gateway or two

| | One | Two |
| --- | --- | --- |
| All servers pause at random, 5% of the time: p99 | 82, 61, 78 | 13, 17, 16 |
| The first 5 s of "200 of 400 ms" | 203, 194, 196 | 15, 14, 18 |
| The first 5 s of "100 ms behind" | 139, 138, 146 | 11, 12, 16 |
| The first 5 s of "half of the bandwidth" | 494, 422, 457 | 11, 12, 158 |
| p50 without a fault | 4.4 to 6.3 | 4.7 to 6.8 |
| Bytes per read-back, without compression | 385 | 748 |
| Gateway CPU per read-back, µs | 104 to 132 | 119 to 140 |

Two are the default, because no routing avoids a pause that is shorter than its detection, and the fleet's hosts cause such pauses. The consumers' CPU and the gateways' packets were not measured,
and neither was a full fleet. A duplicate batch is still decoded before it is dropped. [A busy consumer's second gateway is a standby](hot-path.md).

A client that cannot carry both streams suspends the second. That also happened in the first case of each run, while the consumers' JVM was cold, so its first 5 s were no better than with one gateway (71 to 78).

## The primary

`NOT_VISIBLE_YET`, a query timeout and a silence of under 3 s no longer lead to the primary. The first version went too far: a replica without a leader answers `NOT_VISIBLE_YET` for ever, and a client that
could not reach the other replica got no read-back. Such a node now answers `UNAVAILABLE`. A writer's wait for its commit token runs no query, and still bypasses lagging replicas.

## Fallback from gateways

It is off for listed gateways. They exist to keep consumers off the quorum's machines, a list of one is how tools pin a gateway, and the documentation promised no fallback. The first version looked only at
connections, and missed gateways that respond but are cut off from a shard.

## Open

- A replica whose MySQL alone is slow passes the probes. Only reads that take `hedgeDelay` count against it.
- Probes are answered outside the paced rounds, so they do not show a long flush interval.
- A server that lacks capacity is overloaded again briefly when its limit grows: after about 45 s, and then at doubling intervals.
