# A failed `adopt` persisted `read_only = OFF`

**Found by** the independent tester of the operator's tools (`failed_adopt_persists_writable_source.py`).

**How it showed.** A source that starts read-only by its options was writable after each later restart.

**Cause.** The revert used `SET PERSIST` with the running values, although nothing had been persisted before.

**Fix.** It restores the persisted value, or its absence, and the running values separately.

**Test.** `CutoverIT.interruptionLeavesTheSourceWritableAndTheSeedUnableToStartEmpty`.
