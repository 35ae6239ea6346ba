# The comparison skipped rows whose keys are equal in two partitions

**Found by** a developer, from a lead of the [snapshot's fix](snapshot-equal-keys-in-partitions.md).

**How it showed.** A table with `PRIMARY KEY (k, n)`, a `CHAR` column `k` and `PARTITION BY KEY (k)` had 20,000 rows each for `Jose` and `José`. `check` counted 26,500 rows, and after a repair found the copies equal although 21 rows differed.

**Cause.** MySQL pruned a chunk whose two bounds have equal values of `k` to the partition of one spelling.

**Fix.** In such a table, the range key ends with the first column whose equal values can have different hashes, so no chunk lies within one value of it.

**Test.** `PartitionedRangesIT`.

**Cost.** A chunk of such a table has all rows of one value of that column.

**Without a defect.** On a cluster, 10 kinds of damage to pairs such as `Jose` and `José` were found and repaired. Reads by key gave each spelling its own row, cached or not, after updates and deletes, as they did for 0 and -0.

**Open.** A `where` on that column, or a key in a third spelling, searches one partition, as `SELECT` does. No fix was attempted. `RelatedReadsIT.findsEqualKeysInAllPartitions` is expected to fail.
