# A view had another week format on the replicas

**Found by** a developer who examined why a `WEEK(dt)` column needs clones. After `SET default_week_format = 3; CREATE VIEW v AS SELECT WEEK(d) ...`,
SQL gave week 53 on the primary and 0 on both replicas. The first clone began after 22 s, when the background comparison had found that.

**Cause.** MySQL stores the unlogged variable as the function's second argument. Only table DDL was checked for such variables.

**Fix.** A view that calls `WEEK` is quarantined if its writer has changed the variable. The first clone then began after 2 s.

**Test.** `TransactionAttributesIT.marksAViewThatStoresTheWeekFormatOfItsWriter`.

**Cost.** The replicas refuse waits until they are cloned. While a node runs the first release, the statement is refused like other inexact DDL.
