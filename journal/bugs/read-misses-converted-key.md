# A read gave null for a row whose key DDL had converted

**Found by** the independent tester of the connectors: after `VARCHAR` became `VARBINARY`, an HTTP read-back decoded the event's key as base64, and found no row.
A table of conversions then showed a false null, or `INVALID_REQUEST`, for 33 of 36: rounding, padding, truncation, time zones and `ENUM` numbers.

**Cause.** A key was looked up in the newest definition, whatever DDL had done to the stored values since the token.

**First fix.** If a row is absent and the token precedes any DDL, `AbsenceVerifier` searches the log between the token and the answer for statements that
redefine the key's columns. It takes the former type from a row event at or after the token, and answers `KEY_MISMATCH` unless `KeyConversions` knows
that the value was kept. A gateway repeats such a read on a node. Java's read-ahead does not cross DDL, and Python repeats absent keys with their earliest token.
For a JSON key that no longer fits, a read of the key columns without keys asks the same question, so a key of a wrong type stays `INVALID_REQUEST`.

| Rejected option | Why |
| --- | --- |
| Decode JSON keys with the event's schema | Covers only the change between text and bytes |
| Convert the key as MySQL did | The result depends on the session of the `ALTER TABLE` |
| Refuse after any `MODIFY` | Deleted rows would fail after the common widening of an integer or string |
| Log each table's key columns in the catalog | Logs a catalog of all tables for every `CREATE TABLE`, and says nothing about existing logs |
| Check found rows too | Every replayed read would leave the cache's fast path. A row that has the key now is that key's newer version |

DDL before the retained log stays unknown, so such an old token is answered by the current definition alone.

The independent tester of this fix found more false nulls. These now give `KEY_MISMATCH`: a table replaced by `RENAME`, which is judged like a `MODIFY`, also
without a row event; numeric `ENUM` labels; trailing white space other than spaces; and `TIMESTAMP` to text without a row event.

That was a guess from the value, and the independent record check caught it: after `RENAME TABLE tags TO x, x TO tags`, the absent key `k500` looked like
base64, and gave `KEY_MISMATCH`. Three false nulls also remained: a recomputed generated key, `ENUM` to `INT` with a snapshot's token, and DDL before the retained log.

**Second fix.** Nothing is guessed. While a statement waits for its acknowledgment, the primary's dictionary still has the former definitions. The leader reads them, and logs
one `ColumnConversion` per affected column as an attribute. `ConversionSummary` keeps the last 4,096 in the log's state and checkpoints. The search for row events and
the patterns of base64 and timestamps are deleted.

| Rejected option | Why |
| --- | --- |
| Refuse every absence for a token before the retained log | Tokens never expire for reads |
| A replicated state for the summary | An earlier release cannot install a checkpoint with an unknown state, but ignores trailing bytes |

**Tests.** `KeyConversionIT`, `ExpiredConversionIT`, `ConversionSummaryTest`, and `test_finds_row_of_converted_key_among_later_events` for Python.

**Cost.** Commits wait for one dictionary lookup per table that a statement redefines, renames or drops. The log has a new attribute and checkpoints a new section; earlier releases
skip both. A deleted row gives `KEY_MISMATCH` after a conversion that cannot be shown to keep values, which includes any `MODIFY` of the key or `RENAME` that an earlier release logged.

**Limits.** DDL that an earlier release logged is unknown once it has expired. Conversions under another table name have [their own fix](key-replaced-under-another-name.md).
