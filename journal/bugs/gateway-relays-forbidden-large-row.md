# An oversized row of a forbidden table ended a subscription through a gateway

**Found by** the independent tester of the clients (`gateway_fails_key_at_forbidden_large_row.py`).

**How it showed.** A key for one table replayed through a gateway without naming tables. It failed with `REQUEST_TOO_LARGE` at each resume, at a row of another table.

**Cause.** The gateway passed the empty list of tables to a node with its admin key, and so received all tables.

**Fix.** It names the tables that the subscriber's key allows. The fetch of a large transaction, which subscribers share, still has all tables.

**Test.** `GatewayMemoryIT.refusesARowAboveItsLimitAndServesOtherTables`.

**Cost.** None known.
