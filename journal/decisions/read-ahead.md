# Simple consumers after a pause

The README's consumer, a group with default options and the HTTP example each made one blocking read per event. To catch up within 30 s of a
60 s pause at 1,458 events a second, they need 4,400 reads a second. One query per read gives about 500, which is the roofline of that pattern.
`benchmarks/paused-consumers.sh` measures them. All figures are single runs on a machine with a load average of 50 to 240.

I guessed that caching the children of cascades would be enough. It was not: a batch job of 20,000 rows a second filled the 256 MiB cache
during the pause, and a replica then missed on 68% of its reads.

| Version | Pause, batch rows/s | README | Group | HTTP |
| --- | --- | --- | --- | --- |
| d0cc66c | 10 s, 2,000 | 85 s behind after 120 s | 88 s behind | 133 s behind |
| Cached cascades; `readRows`; one HTTP read per chunk. The writers were 39 s behind | 60 s, 20,000 | 39 s behind | 120 s behind | 57 s behind |
| Also read-ahead in `readRow`, with 256 MiB heaps and a less skewed writer | 60 s, 5,000 | Ended with an exception | Caught up in 32 s | Caught up in 102 s |
| Also timeouts that exclude pauses, and HTTP batches of all that has arrived; the lowest load | 60 s, 20,000 | 3.9 s | 6.9 s | 7.7 s |

## Options for the group

| Option | Decision |
| --- | --- |
| More handler threads by default | No: existing handlers need not be thread-safe |
| A batch handler | No: it leaves the default slow |
| The server prefetches from the log | No: it must decode old transactions again, and one round trip per event remains |
| `readRow(event)` also reads the following events' rows | Chosen. It also serves existing loops over `poll` |

A row that was read ahead is from a state at or after its event's token, which is all that a read-back promises. It is used once and for at most
100 ms. A read takes at most four keys for each row that the consumer has used, so a handler that skips most events or is slow adds little load.
After any failure the batch is read one event at a time, which keeps errors with their own events.

## Timeouts

The README's consumer ended with a `RetryableException` on resuming, because a read in flight had passed its 30 s timeout while the process
was stopped. Request deadlines now use a clock that counts a pause as at most 0.5 s.
