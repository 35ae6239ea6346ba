# The snapshot cursors of several shards exceeded the request limit

**Found by** a developer, from a [lead](leads.md).

**How it showed.** A snapshot of two shards had primary keys of 20,000 bytes. A resume with both cursors in `Last-Event-ID` failed with `REQUEST_TOO_LARGE`.

**Cause.** `ShardStream.limitCursor` allowed each cursor 60 KiB, but the limit of 64 KiB applies to their sum, also in `from`.

**Fix.** The shards of a stream divide the 60 KiB equally.

**Test.** `HttpApiIT.resumesAllShardsFromSnapshotCursorsWithLongKeys`.

**Cost.** A stream of several shards omits shorter keys than before from its cursors, and a resume from such a cursor repeats its chunk or table.
