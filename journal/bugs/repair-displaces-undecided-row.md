# A repair displaced an undecided row

A lead from reading the code, and `RepairIT` had even asserted it. If the replicas lacked a row of the primary, its upsert removed any of their rows with the same unique value,
although that row's own key was undecided and so might be the right one.

`KeyRepairer` checked those conflicts only to save them. It now leaves a key undecided if its upsert would displace a row that it may not overwrite, and finds such keys
by bisecting the batch. Leaving the whole batch undecided would have sent unrelated keys to the operator.

`RepairIT.savesRowsThatAUniqueIndexDisplaces` and `savesAKeylessRowThatAUniqueIndexDisplaces` now require the rows to stay until `repair`.
The cost is one more conflict query per batch in tables with a unique index, and an operator for those keys.

Two neighboring leads needed no change:

- A repair beside a prepared XA transaction waits for its row locks, with the table quarantined, and ends once the transaction does (`repairEndsOnceAPreparedXaTransactionReleasesItsKey`).
- After a known cause, a repair also overwrites a right row that the primary had lost unnoticed before. The log does not say which keys the cause changed, so the two cannot be told apart. The rows are saved.
