# An XA transaction that `force-promote` dropped stayed prepared in the log

**Found by** the independent tester of the core. Nobody could resolve it. A later switchover left no primary, or restored it, and its commit then overwrote a later write.

**Cause.** The forced primary skipped the transaction and logged nothing.

**Fix.** It prepares and rolls back a branch with that xid. The capture logs that prepare as an empty transaction, like every repeated one, and the rollback resolves the original.

**Test.** `BlockingXaIT.omittedTransactionDoesNotBlockALaterSwitchover`.
