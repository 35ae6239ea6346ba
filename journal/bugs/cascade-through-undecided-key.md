# A cascade took a difference outside its mark

**Found by** a lead from reading the code, and reproduced. The primary lacked an invoice that both replicas had, and their marks covered only its key. An `ON UPDATE CASCADE`
moved that row and its child to another key on the replicas, which answered token reads of both.

**Cause.** Only a known cause marks the connected tables. A comparison's mark covers one table, and later only the keys that differed then.

**Fix.** Before a replica applies a cascade into such a table, it extends the mark to the whole table, and marks the tables that the cascade reaches from there. An older comparison
cannot narrow the mark again. Marking all connected tables at each finding would have moved a whole schema's reads to the primary for one damaged row. Counting the cascade as a new cause
of the first table would have kept it quarantined for as long as cascades occur.

**Test.** `MarkPropagationIT.cascadeThroughAnUndecidedKeyQuarantinesTheRowsThatItReaches`.

**Cost.** While cascades reach a table with undecided keys, the primary serves that table and its descendants.
