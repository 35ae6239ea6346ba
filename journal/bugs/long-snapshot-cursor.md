# HTTP could not resume a snapshot inside long keys

**Found by** independent testing. A cursor holds up to two whole keys, and above about 32,000 characters it exceeded the request line's 64 KiB.

**Fix.** The HTTP stream drops the last delivered key from such a cursor, and if that is not enough, the start of its range. A larger request line was rejected, because a prefix key
has no useful bound. Truncated keys were rejected, because a prefix does not sort before its string in every collation.

**Test.** `SnapshotIT.resumesInsideKeysThatExceedARequestLine`.

**Cost.** Such a resume repeats its chunk or its table. The cursors of several shards in one request still share the 64 KiB.
