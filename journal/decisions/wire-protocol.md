# Shape of the binary protocol

## Problem

A node must encode an event once for 300 subscribers, answer 437,000 reads a second, and still carry a
64 MB row. These choices were made by reasoning before a server existed; only the result was measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Batching reads | The first plan merged concurrent reads into one request with the highest token. One cache miss would send the whole batch to SQL, and one invalid key would fail it | One small frame per read and many frames per socket write. It costs 37 header bytes per read, and no additional packet |
| Large rows | Fragments. They help only if frames interleave, and a connection carries one shard | Asymmetric limits: 1 MiB to the server, 1 GiB to the client, which allocates each frame once |
| Event encoding | A transaction header shared by its events. A table filter or a resume inside a transaction would force re-encoding | Self-contained events, about 80 bytes before the key and rows |
| Heartbeats, cursors | Frame types of their own | Every batch has a resume position, and a heartbeat is an empty batch |

## Client cost

`ClientCostBenchmark` (client test sources): one client, 48 mock shards on loopback without TLS, 70,000
small events a second, each read back as a 280 B row. 32-core AMD EPYC virtual machine, Java 17; three
processes of three 3 s rounds each. Every round kept up.

| Interval between a shard's batches | Cores of the I/O thread, median (range) |
| --- | --- |
| 10 ms | 0.40 (0.33 to 0.50) |
| 5 ms | 0.59 (0.48 to 0.67) |
| 2 ms, nominally; the idle mock polls only every 5 ms | 0.64 (0.54 to 0.85) |

The work per event is equal in all rows, so the difference is the cost of packets: 4,800 more batches a
second cost 0.19 cores, or 40 µs for one batch's wake-ups, two reads and one write. The nodes' flush
pacing therefore controls half or more of the client's cost. The client allocates 1.3 KB per read-back.
One core is enough for the target, so the allocations were left alone.
