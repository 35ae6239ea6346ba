# A repair deleted a row that the primary had lost by a cascade

**Found by** reading the code. The suspicion was that an applier failure adds `APPLIER_FAILURE` to an undecided table, so that its repair prefers the primary.
That part was wrong: a mark keeps all its reasons, and the primary wins only if each is a known cause. The lost row stayed on both replicas, also after an in-place rebuild.

**How it showed.** The loss was one table further. The primary had swapped two parents' unique values, which were undecided. A delete of one parent cascaded to the other's child, on the primary only.

| Cause | Fix |
| --- | --- |
| Only a table that a cascade *reaches* passed on its unknown causes, but every marked table passed on a known one. After an applier failure, the child thus had only a known cause | The written parent passes them on too. Its own mark stays narrow, because its change has a key |
| A table of a cycle got no reason if it had any mark | It gets each reason once |
| A round read the marks once, so a cascade or rebuild during it did not withdraw the primary's precedence | Each repair transaction reads them again, after the replicas have applied every change of its locked keys |

**Cost.** While cascades start in a table with undecided keys, the primary serves its descendants. Each repair of up to 250 keys makes one more request per copy.

**Not changed.** A failure that an undecided row causes still gives the connected tables a known cause. The primary has acknowledged that transaction, so its result should win there,
and otherwise each such failure would need an operator for each table. A row that the primary has lost in one of them, and that no comparison has found yet, is then deleted and saved, as after any known cause.

**Tests.** `UndecidedParentIT`, `CascadeSpreadTest` and `InPlaceRebuildIT.cascadeThatFailsOnALostRowKeepsThatRow`.
