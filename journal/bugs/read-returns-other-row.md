# A read returned another row, or the wrong error, after DDL replaced its key

**Found by** the independent tester of the clients. After `new_id` took the name and the role of `id`, the read-back of an unpaid order returned another, paid order.
After `DROP PRIMARY KEY`, a Python group stopped for good at `INVALID_REQUEST`.

**Cause.** Only absent rows were checked against [DDL after the token](read-misses-converted-key.md). The JSON parser rejected a keyless table before it resolved the key's names.

**Fix.** Every result is checked. A found row gives `KEY_MISMATCH` if a key column was replaced, computed again, or converted so that values can move between rows, as from
`DATETIME` to `TIMESTAMP`. The log's summary answers that without a lock or a search. A gateway asks a node once per table and key, and remembers the range.
Python repeats a batch's earliest event with its own token. A JSON key of a keyless table is `KEY_MISMATCH`, as in the binary protocol.

Refusing found rows after any conversion was rejected: rounding and truncation cannot move a value to another row, and `VARCHAR` to `BIGINT` would fail reads that work.

**Tests.** `KeyConversionIT.refusesAKeyThatIsDroppedOrNamesAnotherRow`, and `test_returns_no_other_row_after_key_replacement` for Python.

**Cost.** After any DDL statement, a gateway needs a node for the first read of each table with an earlier token. Python sends a second, small request per batch. Neither was measured.
