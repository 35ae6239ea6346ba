# The baseline commit

`be6b9b9` (tag `baseline`) is the first commit that runs the main job end to end with its checks. Later versions are measured against it.

Machine: 32 virtual cores (AMD EPYC), JDK 17, everything on loopback. The host was busy: the processors waited for it 2.1 to 3.8 core-seconds per second, so these figures are noisy and pessimistic.

## One shard, 1,458 tx/s, 300 consumers

`bin/tidemark bench --workload single-row --consumers 300 --warmup 15s`

| Run | Read-back p50 / p99 ms | Commit p50 / p99 ms | Server cores | Wrong | Wait for the host, cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 16.1 / 184 | 7.6 / 138 | 8.5 | 0 | 2.5 |
| 2 | 12.3 / 1,188 | 4.7 / 1,180 | 10.1 | 0 | 3.1 |
| 3 | 2,523 / 5,243 | 2,507 / 5,243 | 7.4 | 0 | 3.8 |

The tail is in the commit, not in delivery. The likely cause is the busiest row: it gets 86 updates a second and is locked for the whole commit, so a commit time of 11.6 ms saturates it.

### Repeated on a quiet host

JDK 25, 30 s of warm-up, alternating with `e10f672`. Each commit used its own load generator.

| Commit | Read-back p50 ms | Read-back p99 ms | Commit p99 ms | Server cores |
| --- | --- | --- | --- | --- |
| `be6b9b9` | 11.1, 10.6, 11.0 | 21.4, 20.0, 22.1 | 12.6, 10.2, 12.1 | 7.0, 7.1, 7.2 |
| `e10f672` | 4.6, 4.7, 4.7 | 15.2, 16.3, 13.8 | 6.1, 7.0, 6.3 | 9.5, 9.4, 9.7 |

So the first table mostly measured the host. Compare against this one: p99 fell by 29% and p50 by 58%, and server cores rose by 35%. The replica nodes went from 3.3 to 6.1 cores.

## Acceptance

| Check | Result |
| --- | --- |
| `demo` on 2 cores | 59 s. Stale read-backs of 1,600: raw binlog 1,188, with a 1 s sleep 0, Tidemark 0. |
| 4 shards, 30 consumers, 60 s | 18,889,500 read-backs, none wrong or undelivered, 12 equal copies. The machine sustained only 4,364 of the 5,832 scheduled tx/s. |
| Followers paused for 200 ms | Nothing confirmed or emitted, and no failover (`GateIT`). |
| Other shards' p99 within 20% meanwhile | **Not shown.** The two other shards had 14 and 14, 27 and 27, 24 and 26 ms without stalls, and 67 and 108, 51 and 71, 30 and 30 ms with them (`StallIsolationIT`). All nodes shared one machine's cores and disk. `8b09927` later showed it on separate machines: 70 ms in the seconds of a pause against 64 to 91 ms in the others. With one writer machine for all shards it was 106 against 85 to 98 ms. |
| Paused replica; primary held before visibility | Pass (`GateIT`). |
