# Row filters and column selection

## Problem

A dispatch service for one warehouse received 96,002 events and 54 MB to find 600. The aim: 1,000 consumers of one tenant each receive at most
twice their useful bytes plus heartbeats, on fewer server cores than 100 unfiltered consumers, and the unfiltered path does not get slower.

## Design

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where a projection lives | A field of `EventFormat`. Replays decode the log once per format, so each projection would decode it again, and its batches would evict the others'. Two selections that differ in one table would share nothing | A subscriber with a selection reads the source batches. A `BatchIndex` hangs on each, with its own budget, and holds one encoding per table and projected schema |
| The unfiltered path | A predicate in `Delivery.addEvents` | One null check per batch. `EventSelector` is a separate loop that only calls `addRange` |
| 1,000 tenants | An index from value to subscribers, which needs registration and does not serve replays | An index from value to events, per batch and column. A subscriber tests a 64-bit mask, and then looks its values up. Only predicates with candidates are evaluated and get a bitmap |
| A key that `columns` omits | Always adding the key's columns to the rows | A schema format with separate key columns |
| An older server | An optional field, which JSON readers ignore | A frame type of its own. The client checks the capability before a subscription, a read or a group request, and fails that attempt retryably |
| The check at the start | In the server's `subscribe`, which is synchronous, knows only the current schema, and would refuse a stream that resumes before the DDL | In the Java client, which HTTP and Kafka use too. After a mismatch, a replay's first row decides. Servers enforce the rule at each row. A group's leader checks before it stores a selection |
| Reads | Columns inside the read path. A gateway would cache a partial row | Whole rows until the frame is written. Projected reads bypass `SharedResults` |

**Snapshot cursors.** A client derives each row's cursor by counting back from its batch's, and omitted rows falsify that count. A keyed table needs only
its sign, so its chunk stays one frame. A keyless table needs the exact count, so each run of matching rows is a frame of its own (`SelectedRows`).

**DDL.** A DDL event has no schema, so at first a stream failed only at the table's next row. `SchemaCheckedSubscription` now reads the definition after each statement.
The stream is not held meanwhile, because a replica can apply a long `ALTER` hours after its event. The result can be of a later statement, so it counts only once the stream has
reached the result's token. Logging the new definition with the statement would make the failure exact, but changes the log and wire formats.

**Binary values.** They were plain base64 strings, as in events. After `VARCHAR` became `VARBINARY`, `"PAID"` was decoded as base64 and every row was omitted without an error; the reverse
conversion did the same. Remembering the column's type in the stream does not survive a reconnect or a group's next owner. Matching both readings delivers rows that were not selected.
So bytes have their own form, `{"base64": ...}`, and any server can refuse the mismatch without state. That also catches text or hexadecimal digits typed for a binary column.

**Large rows.** Projections were copied outside the memory budget: 24 HTTP subscribers with one list of columns and a row of 30 MB ended a gateway with a heap of 512 MiB.
The copies of events and reads now pass `LargeRowAdmission`. Sharing them among subscribers, and admitting those of snapshots, is not built.

**Labels.** A misspelled or respelled `ENUM` label matched nothing, without an error. Matching by collation would not find a misspelling, and labels inside the schema's bytes would change
fingerprints that released clients compute. So they are a hint beside the schema, from the table map or the dictionary, and `bindTo` refuses any other value. A frame has one schema per fingerprint,
so a delivery ends before rows whose labels differ. The dictionary shows `?` for characters outside utf8mb3; such a column is checked only at its first event.

**Zeros.** Values compare by their encoding, so `0` omitted rows with a stored `-0`, as `ROUND(-0.2e0)` gives. A floating-point zero now stands for both.

## Measurements

`SelectionBenchmark`: 500 inserts/s of 275-byte rows, one client per consumer, and the whole cluster with all clients on four saturated cores of a
machine with a load of 30 to 200. CPU times there are rough. They are cores of the servers' I/O threads; each figure is one run of 8 or 10 s.

| Route | Read-backs | 100 unfiltered | 1,000 tenants | The tenants while only another table changes |
| --- | --- | --- | --- | --- |
| Two replicas, heartbeats at 400 ms | no | 0.48; 0.40 | 0.60; 0.60 | 0.50; 0.60, measured without any writes |
| Two replicas | no | 0.42; 0.47 | 0.60; 0.60 | 0.54; 0.55 |
| Two replicas | yes | 0.60; 0.62 | 0.63; 0.58 | 0.52; 0.50 |
| One gateway, TLS | yes | 0.32; 0.41 | 0.34; 0.34 | 0.26; 0.30 |

The byte aim is met: beyond heartbeats, pings and probes, the tenants received 1.1 to 1.4 times their rows' bytes. Those control frames were
310 to 440 bytes/s per consumer, which at half an event per second is more than the events.

**The CPU aim is not met at this rate.** The cost is equal with read-backs, and a third higher without. Over four fifths of the tenants' cost remains when no event
matches: connections, heartbeats, probes and empty polls. That part hardly depends on the rate, while the unfiltered cost does; a higher rate did not fit on these cores.

- The guess was that evaluation would dominate. In a profile it had half of the Java samples, but the threads used 0.5 cores with no writes at all.
- A client pings after 200 ms of silence and probes after 250 ms without progress. A heartbeat after 160 ms of omitted events cut the control bytes from about 550 to 440 bytes/s.
  It came together with the mask, and the two showed no gain in CPU time; the threads got about 0.6 cores in every run, so they may have been limited by their share.
- Not tried: counting empty polls in the pacing's fan-out, which now polls 1,000 idle sinks about every millisecond; and fewer probes for selective streams.
- 100 distinct projections of every event took 0.66 to 0.70 cores against 0.42 to 0.48.
- A replay of 400,000 events took 0.8 and 1.0 s whole, 1.5 and 1.7 s for one tenant, and 1.4 and 1.7 s for one column, because the I/O thread decodes each batch again.
  A snapshot of 456,000 rows took 2.9 and 3.1 s whole, and 2.2 and 2.4 s for one tenant: the `where` is not part of the scan's SQL.
