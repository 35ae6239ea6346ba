# A snapshot row had a token after a cascade that followed it

**Found by** the independent tester who checked recorded histories. Beside `ON DELETE CASCADE`, tokens decreased within one response, and a sink
that skips lower tokens kept deleted rows.

**Cause.** A chunk was delivered at the start of its query's window, but if the window had a cascade, its rows got the token of the window's end.
A row could also show a `SET NULL` or an updated foreign key before that cascade's event.

**Fix.** A row's token is always the position at which it is delivered.

- A deleting cascade changes no row that survives it, so the rows are right at the window's start.
- After any other cascade, undetermined ones included, the scanner waits until the window's end is visible and reads the range again. A row that both
  queries give is right at the position between them, unless one update cascade changed it and another restored it. A row that differs, or
  that may have been restored, repeats the chunk with fewer rows.

| Rejected option | Why |
| --- | --- |
| Deliver at the window's end, with the cascades applied | Works only for exact cascades; text keys and second levels have no usable values |
| Repeat the chunk whenever its window has a cascade | Never ends beside steady deletes |
| Repeat it if a row has a cascade's new values | With `SET NULL`, that is every row with NULL |

Changes that MySQL did not log are caught by the comparison, but are not assumed to restore a row between the two queries: a steady stream of suspect
rows would stop the scan.

**Tests.** `SnapshotIT.deliversEachRowAsOfItsTokenBesideCascades` and `ChunkReconcilerTest`.

**Cost.** Such a chunk takes a second query of up to twice its size, and waits for the applier. No format changed.
