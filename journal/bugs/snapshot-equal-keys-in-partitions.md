# A snapshot omitted one of two rows with equal keys

**Found by** an independent tester of the fixes. With `CHAR(20) PRIMARY KEY` and `PARTITION BY KEY`, MySQL stores both `Jose` and `José`. A chunk or a resume between them omitted the second.

**Cause.** A key is unique only within a partition, and the hash can differ for equal values. `KeyScan` continued with `>`, and MySQL pruned a range such as `name = ? AND id > ?` to one partition.
A comparison of row counts over 114 collations found the same for the `unicode_520_ci` collations, `latin2_czech_cs` and `tis620_thai_ci`; it also holds for 0 and -0.

**Fix.** For such a table, one query reads from the cursor inclusively. Rows with equal weight strings are ordered by their cursors' bytes, which makes the order total. The cursor's format is unchanged.
Sorting by bytes in SQL was rejected, because each chunk would sort the rest of the table. Extending a chunk over equal keys was rejected, because a resume can start at any row.

**Tests.** `PrimaryKeyIT.scansEqualKeysInDifferentPartitions` and `scansEqualKeysWithDifferentHashes`.

**Cost.** A chunk of such a table reads two more rows per partition, and may read the preceding rows if the key has an `ENUM`. Such a key with an inconsistently sorted collation is refused.
A cursor that an earlier release issued between two equal keys resumes, but can still omit or repeat the other row, because that release sent them in no defined order.
