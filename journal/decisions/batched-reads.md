# Batched cache reads

## Problem

A saturated listener thread answered 1.2 to 1.7 times as many cached reads as Valkey, and the target is twice as many.
Among 100,000 rows, two dependent cache misses per lookup took 45% of the time. Single-key reads also had a path of their own beside the general one.

## Design

Consecutive READ frames with the same history, shard and table, up to 2 KiB, form a batch. It is copied once into a per-thread array and decoded in place.
The role, token and permission checks, the table lookup, the lock stamp and the hit counter cost once per batch. The position, the limits and
congestion are checked per read, so each read still hits, waits or fails by itself. The lookup follows the arrival of every frame in it.

The lookup runs in stages over all keys: hash, load the buckets, load the records, compare the keys. Java has no prefetch instruction, so the
two middle stages are plain loads whose sum is stored. They affect no result. Reads of one key and of several, and those over HTTP, use the same lookup.

## Roofline

`experiments/batched-reads/socket-floor.c` does one `recv` and one `send` of constant bytes per batch. The first two runs under `valkey-benchmark`:

| Requests per write | Sockets alone, ns of CPU per read | Tidemark among 1,500 rows | Among 100,000 rows |
| --- | --- | --- | --- |
| 8 | 1,785; 1,796 | 1,340; 1,380 | 1,490; 2,040 |
| 32 | 491; 438 | 470; 445 | 816; 686 |
| 256 | 96; 103 | 236; 242 | 340; 558 |

A batch costs 11 to 15 µs in the kernel, including the client's wake-up, which depends on the load generator. That is probably why Tidemark, under its
own generator, is below this floor at 8 per write; so part of its lead over Valkey in those rows may be the generator's. Twice Valkey's rate
is beyond the floor at 8 per write, and near it at 32. At 256, `valkey-benchmark` drove the C server to 5.2 million/s, so it does not limit Valkey.
Both servers used a whole core in every row.

## What each step gained

Million rows/s, three alternating runs on four cores of a busy machine, with the listener pinned to one of them.

| Version | 256 requests of one key, 1,500 rows | The same, 100,000 rows | 8 requests of 32 keys, 100,000 rows |
| --- | --- | --- | --- |
| One lookup per request | 2.81; 2.75; 3.15 | 0.87; 1.00; 0.84 | 1.64; 1.21; 0.95 |
| Staged batches, with objects per read (`experiments/batched-reads/object-per-read.patch`, on `0080cbb`) | 2.60; 2.71; 3.49 | 2.06; 1.51; 2.05 | not run |
| Also decoded in place, no object per read, header in four writes (chosen) | 3.12; 3.57; 2.99 | 2.31; 2.51; 2.57 | 2.20; 2.42; 3.19 |

- The three changes of the last row were not measured separately.
- Among 1,500 rows the gain is within the noise. The benchmark's client became cheaper at the same time, since it compares bytes instead of
  decoding rows, so figures from before this entry are not comparable. All rows above use the new client.
- I expected transparent huge pages to help the lookup. Three pairs of single runs gave 1.71 against 1.41, 1.43 against 1.55, and 1.73 against 2.03. Not adopted.
- Among 100,000 rows, the hash and prefetch stages still take 32% of the time, and the kernel 33%.
- Not measured: reads that alternate between tables, which form batches of one, and reads over HTTP.
