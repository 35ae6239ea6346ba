# Scheduling a group's handlers

## Problem

A shard accepted events while fewer than 1,024 lay after its oldest unfinished one. One call of 5 s thus held 1,000 threads to about 250 events/s.
Each delete of a text key ran alone, and an event that always failed stopped its shard or ended every member.

## Decisions

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| What is bounded | The bytes of unfinished events. `OffsetTracker` merges a finished event's offset into its predecessor | A larger window still ends at one failing event. The cost of having none: a new owner repeats everything after that event |
| Rows are slices of a frame | Copy them | Counting whole frames lets one small event per frame use the budget |
| How far to read | Until 1,024 events wait for a thread or a retry | By bytes alone, an outage of a dependency would retry and log about 90,000 events |
| Drain | It ends 1,024 events after the last started one | A hot key's whole backlog would reach the drain timeout |
| Ordering key | In addition to the row's key, in a dependency graph | Instead of the row's key, an order that changes its customer would be reordered |
| Filtered events | They stay in the graph without a call | Dropping `DELETE 'a'` and `INSERT 'A'` would let `UPDATE 'A'` overtake `UPDATE 'a'` |
| A filter that throws | A failed attempt | Delivering or dropping the event can both be wrong, and stopping ends every member |
| Collations | An insert waits for earlier deletes whose keys can be equal | Case folding is inexact. Waiting for all of a table's deletes lets one failing delete stop all inserts |

Two keys count as different if a column without a collation differs, or if both are printable ASCII with different digit sequences.
To check that, all 9,121 such strings of up to 2 characters were grouped under each of the 286 collations of MySQL 9.3. Of 608,758 groups with several
strings, none had two digit sequences. Keys without digits, such as most names, share a group, and a non-ASCII key conflicts with all.
That delays only inserts and snapshot rows; [a later fix](../bugs/failing-text-key.md) narrowed it. Values that agree only in the indexed prefix of a primary key are different keys.

## Measurements

`benchmarks/group-handlers.sh`: one real shard, `CHAR(36)` keys, 1,000 threads and calls of 50 to 500 ms, measured for 20 s after 6 s. The writer is open-loop at
4,000 events/s, of which up to 30% update a recent row. The hot-key scenario has 1,500 events/s, a tenth on one key. The six scenarios ran concurrently on 32 cores with a load
average of 60 to 100 from other work, so the figures are rough. Runs 1 to 3 alternate with the client of d0cc66c; runs 4 to 6 followed on a new cluster.

| Events/s | The threads allow | d0cc66c | Runs 1 to 3 | Runs 4 to 6 |
| --- | --- | --- | --- | --- |
| No failures | 3,636 | 1,658, 1,546, 1,691 | 3,585, 3,189, 2,981 | 3,624, 3,635, 3,613 |
| 1% of calls take 5 s | 3,103 | 246, 255, 278 | 3,094, 1,810, 1,529 | 3,070, 3,090, 3,117 |
| 20% fail | 2,909 | 646, 544, 730 | 2,845, 2,284, 2,723 | 2,909, 2,907, 2,891 |
| 2% deletes | 3,636 | 82, 81, 91 | 3,333, 2,165, 2,566 | 3,634, 3,629, 3,605 |
| Two dead letters, then an `ALTER` | 3,636 | Unsupported | 3,416, 2,655, 2,866 | 3,457, 3,465, 3,397 |
| Hot key: longest delay of an insert, in s | | 23.7, 23.8, 24.4 | 0.53, 0.67, 0.66 | 0.40, 0.09, 0.32 |

No run handled a key's events out of order. The writer exceeds the threads' rate, so each run ends with a backlog, and the benchmark does not check completeness.

Runs 2 and 3 miss 90% in nine of ten cases, and the cause is not established. In run 2 the writers were up to 11 s late, but in run 3 under 3 s. A lock convoy in `HandlerPool`
under CPU starvation was suspected. Two attempts to reproduce it, one at a lower priority, gave 99% busy threads, and thread dumps with at least 997 threads in the handler.

The first run reached only 63 to 77%, with a delay of 9.7 s beside the hot key (that run also counted updates). The executor started its threads on demand, on the coordinator,
and 1,000 starts took 1.2 s in a separate program. They now start in `joinGroup`. The spread of the later runs hides what that gained by itself.

With an empty handler, 4 threads and `InMemoryClient`, nine rounds gave 44,000 to 222,000 events/s (median 163,000), against 79,000 to 155,000 (median 99,000) for d0cc66c.
