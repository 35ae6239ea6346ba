# The Python client

The HTTP example had about 200 lines, of which 8 were its handler. Each Python service would have copied its node rotation, stream
timeout, leases and commits. The package holds these once, and the example has 16 lines.
All figures come from a 32-core machine with a load average of 30 to 120, so they are rough.

## Library

httpx has type annotations, a thread-safe pool and streaming responses, and Debian 12 has version 0.23. The alternatives were not measured:
Debian's urllib3 1.26 needs separate type stubs, and aiohttp would make every handler a coroutine. `PythonClientIT` passed with httpx 0.23.3 on
Python 3.11, and once with 0.28.1 on Python 3.13.

The wrong guess was that every HTTP library sets `TCP_NODELAY`. httpcore 0.16 does not, and sends the headers and the body separately.

| Mean of 100 sequential reads of one key | Latency |
| --- | --- |
| httpx 0.23.3 | 46.3 ms |
| With `TCP_NODELAY`, set by a response hook | 2.6 ms |

## Design

- **One stream per shard**, from that shard's replica. One stream for all shards would save threads, but one node would forward everything.
  Each stream sets `require_tables=false`, and one separate request checks a new snapshot's tables on all shards.
- **A receiver thread fills a bounded buffer**, and a batch is whatever has accumulated. Batches grow when read-backs slow down, without a timer
  and independently of the server's chunk sizes.
- **`int64=number`**, because Python's integers are exact. Otherwise a key's type would change at 2^53.
- **A worker pauses when its lease expires**, and ends only when the epoch does. A short outage therefore repeats no events.
- **One handler thread by default**, so a handler need not be thread-safe.

## Results

One member handled 200,000 events with read-backs at 30,900 a second from the log, and 29,500 from a snapshot (single runs, rows of one integer).

`benchmarks/paused-consumers.sh` pauses consumers for 60 s at 1,458 transactions a second. Both examples ran side by side in each run.
The package does not make the consumer measurably faster or slower.

| Time to catch up | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Standard library example | 15.3 s | 8.7 s | 5.6 s |
| Package | 15.3 s | 7.1 s | 5.4 s |

## Throughput

`experiments/python-throughput/measure_throughput.py` replays 300,000 inserts of 280 bytes on Python 3.11. Three alternating runs, on a busy machine:

| Client | Events/s | With read-backs | CPU per event with read-backs, µs |
| --- | --- | --- | --- |
| A lock, a routing check and a decoder call per line | 56,000 to 63,000 | 30,000 to 35,000 | 30 to 34 |
| Each of them once per received chunk | 86,000 to 116,000 | 37,000 to 45,000 | 24 to 28 |

**The aim of 70,000 with read-backs is missed.** One process has one interpreter lock, so the limit is 14 µs per event, of which the stream alone takes 9 to 12.
The read-back's profile is flat: JSON in both directions, httpx's parser, and two requests per batch. Members in several processes scale by shard.

## Batch size

A stopped member had handled 940 events of a batch of 1,000 without a commit. Batches now start at 10 and double while a call is fast. They also double if the time rose by less than half, or a handler with a fixed cost of seconds would stay at 10 events.
