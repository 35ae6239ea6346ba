# Fairness between API keys on the HTTP listener

## Problem

The listener bounded each key's memory and requests in progress, but not its CPU time. Under one key's flood, another
key's read waited 3.4 s. `experiments/http-fairness/measure.py` reproduces it: `wrk` floods a replica for 5 s, while a
second key alternates cached and uncached reads, each on a new connection.

There were three causes:

- Requests ran in arrival order, so a read waited behind one request of every flooding connection at each of its steps.
- Netty 4.2 runs queued tasks for up to 1 s before it polls the sockets again. Pipelines and streams with a backlog
  keep that queue non-empty.
- A busy I/O thread also accepted the connections, so a new one waited in the kernel's backlog behind the flood's.

The floor is one task of the flood, because tasks are not preempted: about 10 ms for a read of 10,000 keys.

## Options

| Option | Result |
| --- | --- |
| A request rate per key | Not built. Requests differ in cost by a factor of 300, and a rate wastes an idle node. |
| Fair queuing by measured time per key, with a poll of the sockets after 1 ms of tasks and one socket read per poll | Insufficient alone: `HttpServerTest` with 300 connections of 50 ms requests still took 14.6 s, in the accept backlog. |
| The same with an acceptor thread | Chosen. That test passes. |

The fair queue, the time slice and the read limit were not timed separately.

## Results

Three alternating runs on 17 cores of a shared machine, JDK 17, plain HTTP, four I/O threads. A wait of 5 s means that
the read completed only when the flood ended.

| Flood | Slowest read before, ms | After, ms | Flood's requests in 5 s before, thousands | After |
| --- | --- | --- | --- | --- |
| 64 connections, 100 pipelined reads | 1,108, 1,099, 994 | 54, 71, 35 | 691, 682, 747 | 575, 612, 705 |
| 3,000 connections | 250, 606, 72 | 62, 35, 45 | 618, 599, 574 | 531, 551, 596 |
| 200 connections, 10,000 keys per read | 5,161, 5,517, 5,328 | 194, 176, 109 | 1.76, 1.76, 1.67 | 1.63, 1.73, 2.06 |
| 500 streams from `earliest` | 1,569, 1,852, 1,482 | 11, 16, 19 | | |
| 200 connections, pipelined `/metrics` | 5,068, 5,059, 5,061 | 28, 37, 24 | 32, 34, 33 | 25, 27, 30 |
| 50 snapshots (one run) | 1,027 | 24 | | |
| 200 connections, 500 uncached keys per read (one run) | 167 | 31 | 23 | 21 |
| 1,000 connections that reconnect per read (one run) | 42 | 11 | 128 | 125 |

The median read now takes 3 to 8 ms under every flood, and none failed. The cost is the flood's own throughput, which
fell by up to 23%, and by about 10% in the median run.

Wrong guess: uncached reads were a suspect, but queries already took turns between keys.

Consumer groups had two queues that one key could fill: list and reset requests, and commands for the log. One key now
gets half of each. This was found by reading, and not timed.

## Floods above the connection limit

A 128 MiB heap allows 512 connections. The node survived every flood, but some reads of the other key failed under the two that
exceed that limit. One run each:

| At the limit, the listener | 3,000 connections | 1,000 that reconnect |
| --- | --- | --- |
| Closes the connection that was idle longest | 1 of 175 failed; median 10 ms, slowest 345 | 3 of 280 failed; 6 and 44 ms |
| Closes refused connections first (two runs, on busy cores) | 2 of 84 failed | 40 of 161 failed |
| Also gives a new connection 250 ms, and stops accepting until it can close one (chosen) | 0 of 56 failed; 73 and 202 ms | 0 of 197 failed; 16 and 38 ms |

A new connection has no key yet, so above the limit it waits in the kernel's backlog among the flood's. With the default
heap, one more run of this version gave slowest reads of 18 to 114 ms under four of the floods, and 462,000 pipelined reads.
