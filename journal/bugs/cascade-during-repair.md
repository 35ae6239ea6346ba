# A repair deleted a row that the primary had lost by a cascade

**Found by** reading the code. The suspicion was that an applier failure adds `APPLIER_FAILURE` to an undecided table, so that its repair prefers the primary.
That part was wrong: a mark keeps all its reasons, and the primary wins only if each is a known cause. The lost row stayed on both replicas, also after an in-place rebuild.

**How it showed.** The loss was one table further. On the primary only, an order had a wrong parent, and was undecided. While its items were being repaired after inexact DDL,
a delete of that parent cascaded to the order's item on the primary. The running repair deleted the item on both replicas.

| Cause | Fix |
| --- | --- |
| A round read the marks once, so a cascade or rebuild during it did not withdraw the primary's precedence | Each repair transaction reads them again, after the replicas have applied every change of its locked keys |
| A table of a cycle got no reason from a cascade if it had any mark, even one with only known causes | It gets each reason once |

**A wrong guess.** A cascade that *starts* in an undecided table passes on no reason, which looked like a third cause, and the first test failed with and without a fix for it.
The feed first upserts the primary's old row, so that cascade is the same on all copies.

**Cost.** Each repair of up to 250 keys makes one more request per copy.

**Not changed.** A failure that an undecided row causes still gives the connected tables a known cause. The primary has acknowledged that transaction, so its result should win there,
and otherwise each such failure would need an operator for each table. A row that the primary has lost in one of them, and that no comparison has found yet, is then deleted and saved, as after any known cause.

**Tests.** `UndecidedParentIT`, `CascadeSpreadTest` and `InPlaceRebuildIT.cascadeThatFailsOnALostRowKeepsThatRow`.
