# A snapshot omitted rows of a table with a prefix key

**Found by** the independent tester of the clients. With the key `name(6)`, a chunk that ended at `Straße` was not followed by `Strasse 2`, nor one that ended at `Straße 1` by `Strasse 1`.

**Cause.** `KeyScan` sorted and compared whole values, while the index holds prefixes. With an expansion, a contraction or an ignorable character the two orders differ, and whole values of distinct keys can be equal.

**Fix.** The scan sorts and compares `LEFT(column, length)`, which the index makes unique. The order's fingerprint includes the length, so an earlier cursor restarts its table.
Sorting by bytes was rejected, because rows are promised in key order. The comparison of copies forms no ranges over a prefix, and `ChunkReconciler` tests keys only for equal bytes.

**Test.** `PrimaryKeyIT.scansKeysWhosePrefixesSortUnlikeTheirValues`.

**Cost.** A chunk reads all rows that share the key columns before the prefix, instead of the remaining ones: twice as many on average. A resume inside such a table repeats it if the cursor is from another release.
