# Compact frames

## Problem

An update of the benchmark's 285-byte row and its read-back moved 1,019 bytes: the row three times, and 150 bytes of headers. A 6 KB row in which two integers
changed moved 19 KB. At full size a replica sent 203 MB/s over the link that the quorum shares. The limit is one row per read-back, or about 185 bytes with zstd.

## What each part gains

Bytes of TCP payload per read-back in both directions, with TLS, from `experiments/compact-frames/`. Single runs with 30 consumers. Each part was switched on alone in the client.

| Enabled | 36 updates per frame | 6,272-byte JSON row, one per frame |
| --- | --- | --- |
| The release e2265c8d | 1,020; 1,028 | 19,124 |
| Nothing | 1,021; 1,028 | 19,050 |
| Compact events | 715 | 13,232; 12,575 |
| Batched reads and results | 963 | not run |
| Those with "unchanged" | 678 | 12,643; 12,846 |
| zstd | 583 | 9,352; 9,207 |
| All but zstd | 361; 365 | 6,737; 6,582, which is 1.05 to 1.07 rows |
| All | 210; 219 | 3,020; 2,941 |

| Workload | Nothing | All but zstd | All |
| --- | --- | --- | --- |
| `single-row`, 200 consumers, direct | 988; 980 | 366; 365 | 221; 221 |
| 3 updates per frame, through a gateway | 986 | not run | 292 |
| The JSON row through a gateway | 18,886 | 6,644 | 2,968 |
| `mixed` without jobs, direct | 1,176; 983 | 625; 585 | 502; 524 |
| The same through a gateway | 1,094; 1,186 | 677; 614 | 482; 579 |

With three events per frame, the fixed 150 bytes of three frames and their TLS records, and the weaker compression, keep a read-back above 250 bytes.
`mixed` gains least: the rows of a `where` and of cold reads are sent whole and uncompressed. A gateway's upstream uses the same client, and fell from 12,588 to about 3,000 bytes per JSON row.

## CPU time

The aim was less CPU time per read-back on both sides. It is not shown. Nanoseconds of the I/O threads per read-back, server / client, on loopback with TLS and on hosts that withheld much of their CPU:

| Workload | Nothing | All but zstd | All |
| --- | --- | --- | --- |
| 36 updates per frame, 30 consumers | 2,360 / 3,301; 3,137 / 4,059 | 2,162 / 2,962; 2,111 / 2,878 | 3,851 / 4,032; 2,955 / 4,064 |
| `single-row`, 200 consumers | 4,153 / 4,475; 2,976 / 4,459 | 4,770 / 4,645; 4,971 / 5,034 | 3,931 / 4,505; 4,767 / 4,718 |
| `mixed`, direct | 21,541 / 19,321; 16,700 / 17,589 | 26,177 / 25,050; 24,424 / 23,841 | 37,146 / 28,244; 44,989 / 35,010 |

- Only the first row has equal frames in each column. Without zstd both sides are cheaper there, by about as much as equal runs differ. With zstd they seem to cost more: loopback charges almost nothing for the bytes that it saves.
- In the other rows the pacing chose the frames: in `mixed`, about 11 events per socket write with nothing enabled, 4 without zstd and 2 with it. A write costs more than all else, so those times mostly compare the pacing.
- `measure.py --concurrent` runs the variants side by side. It has not yet had a quiet machine. Run it with 36 and 3 rows per transaction, and compare the variants on a real network, before `MIN_BLOCK_BYTES` or the rule to compress over TLS is trusted.
- A profile of the client showed a sixth of its Java samples in the hash map of exchanges, which is now an array. The first row precedes that change.

## "Unchanged"

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a read knows its event | New overloads with events. Related reads, read-ahead and existing programs pass keys, and an application can build an event with any row | The decoder attaches the origin to the event's `Key` object, with a weak reference to the row. A key kept in a map then retains no frame, and a built event claims nothing |
| The version in the cache | A new field | The record's existing sequence is the position and the effect's index, which is the event's. Loaded rows and effects beyond 65,534 have numbers that match no event |
| A checksum of the row in each request | It costs time in proportion to the row, and guards only against a program that modifies a row's array | Position, index and schema fingerprint. A projection will have another fingerprint, and so cannot be taken for the row |
| The returned row | The event's own object. An application that caches it would retain the whole frame | A copy |

Cascades, DDL, quarantines and inexact images needed no new rule: each already ends the record, and only a valid record has a sequence to compare.

One defect showed only in `mixed`: a related read that missed a `where` loaded the order too, and the loaded row replaced the record that its event had written.
An equal valid record now keeps its sequence. Its gain was not measured by itself; before it, 29 to 68% of the events led to an unchanged row.

Related reads keep their old headers, about 130 bytes for three reads, and only add the held versions.

## Events

- The header keeps the GTID's UUID and the schema fingerprint, 24 of about 42 bytes. A dictionary would remove them, but needs definition frames, and zstd removes them in a block anyway.
- The delta compares columns, and inside a changed value searches for 12 equal bytes, so that two changes in one JSON document are two edits.
- DDL, cascades and rows that are sent without a copy keep the general form. The first byte tells the forms apart, so there is no new frame type for events.
- Credit counts 48 more bytes per event. Otherwise a keys-only window would hold 2.4 times as many objects and read-backs as before.

## Compression

Bytes, and ns to compress / decompress, per event of 351 bytes (`BlockCodecs.java`, the best of several passes on a busy machine):

| Events per block | zstd, native | zstd, aircompressor 2.0.3 decompressing | lz4, safe Java | deflate, level 1 |
| --- | --- | --- | --- | --- |
| 1 | 347; 6,955 / 2,948 | 5,451 | 354; 3,744 / 78 | 332; 22,546 / 4,684 |
| 3 | 244; 3,664 / 1,037 | 2,258 | 303; 4,790 / 215 | 242; 10,663 / 2,810 |
| 7 | 214; 1,794 / 464 | 1,485 | 283; 1,646 / 328 | 212; 7,867 / 2,098 |
| 16 | 196; 1,545 / 483 | 1,497 | 273; 1,797 / 357 | 199; 6,218 / 1,633 |
| 36 | 188; 1,317 / 357 | 1,529 | 267; 1,936 / 321 | 195; 5,950 / 1,597 |

A client spends about 2,700 ns on a whole read-back in large frames, so the Java decompressor would add half of that. The client therefore depends on `zstd-jni`,
and without it asks for no compression. lz4 misses the target. HTTP uses deflate, because every client has gzip.

Subscribers of one round do not receive the same range: the gate advances while the round runs. These ways to share blocks were considered:

| Option | Why not, or why |
| --- | --- |
| One end token per round | Adds half of a round to the latency |
| A block per transaction | One event does not compress |
| A trained dictionary per table | Works for single events, but is state per process, and holds rows that a later column grant must hide. Not built |
| Cut at events chosen by token and size, and find blocks by their contents | Chosen. Only a delivery's first and last block differ, and filters, replays and relays need no special case |

The first table of blocks had one slot per checksum. Two live blocks in one slot then replaced each other for every subscriber, and 20 subscribers compressed each byte 4 times instead of about twice. It now has buckets of four.
