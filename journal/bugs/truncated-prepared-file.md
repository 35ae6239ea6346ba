# An empty `.prepared` file counted as intact

**Found by** a developer, from a lead in the code (`corrupt_prepared_file_changes_events.py --empty`).

**How it showed.** One replica delivered a `cascade` event without values for a committed XA transaction, and the other copies its row.

**Cause.** Only the events' checksums were verified, which a file that ends between two events passes.

**Fix.** The file's size must be the one in the checkpoint: at start, before a read, and before a peer gets it. Otherwise it is handled like any corrupt one.

**Test.** `PersistentLogTest.treatsTruncatedPreparedFileAsCorrupt`.

**Cost.** None.
