# A snapshot omitted rows under a prefix key in three more collations

**Found by** an independent tester of the fixes. Under `big5_chinese_ci`, a chunk that ended at `日` was not followed by `中`.

**Cause.** A scan of a prefix key must sort. In `big5_chinese_ci`, `euckr_korean_ci` and `gb18030_chinese_ci`, MySQL's sort disagrees with its comparison, and `KeyScan` did not list them as inconsistent.

**Fix.** Such a scan is refused like the others. Sorting and comparing about 3,300 characters in each of 114 collations showed no further text collation.
Sorting by bytes was rejected, because rows are promised in key order.

**Test.** `PrimaryKeyIT.refusesOnlyPrefixKeysInInconsistentCollations`.

**Cost.** Such a table has no snapshot until its collation is changed.
