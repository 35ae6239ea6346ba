# Start time, and 48 shards on one machine

All figures are single runs on a 32-core machine that other work kept busy (load average 40 to 600). Compare CPU times, not wall times.

## Running from a checkout

Maven overwrites jars in place, and a JVM reads its jars lazily, so a rebuild could crash a running local cluster. The launcher copies the
project's jars into a directory named by their checksum, and nodes inherit that directory from the command that starts them.

The launcher first switched to a UTF-8 locale only from the POSIX locale. With a locale that is named but not installed, as in many containers,
`tidemark sql` then stored `PAYÉ` as `PAY??`. It now always uses `C.UTF-8`.

## Start time

`cluster status` must answer within 3 s, of which a paused node takes 1 s.

| Change | Measured | Kept |
| --- | --- | --- |
| Class data archive for commands | `cluster status` with a paused node, three runs: 1.9 to 1.4 CPU-s, 2.1 to 1.9 s | No. JDK 17 cannot archive picocli's old class files, and the archive must be rebuilt per JDK and build. |
| Class data archive for nodes | 7.1 to 4.1 CPU-s until HTTP answers; creating it costs 13 CPU-s | No. A demo starts too few nodes to repay it. |
| C1 compiler only, for nodes | 7.1 to 4.1 CPU-s | For test clusters, and for local clusters with many more nodes than cores. |
| Build only the named command's parser | Not measured alone. In a class loading trace, building all parsers took 1.2 s of a node's 6.8 s start. | Yes |

## 48 shards

144 nodes started in 118 s and took 24 GB of disk and about 52 GB of memory. Idle, their JVMs used 14.6 cores just after the start, 4.7 of them
in the optimizing compiler, and 7.6 cores three minutes later, mostly for Raft heartbeats (3.0) and MySQL health checks (1.6).

After startup only one shard had elections, and its primary was the node that served the console. The console's first version queried each
node from a thread of its own, so every refresh put 144 threads beside that node's Raft threads. Linux's autogroup scheduling gives each
session one share of a saturated machine, which would explain why only that node suffered. The cause is inferred, not reproduced.
`OverviewCollector` now sends one request every 3 ms from one thread.
