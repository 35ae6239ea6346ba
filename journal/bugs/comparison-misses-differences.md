# The comparison missed differences in JSON types and in definitions

**Found by** reading the code. All five reported kinds were real: 18 of 19 new pairs of differing rows or definitions had equal checksums.

**Cause.** A JSON document was hashed as text. The definition queries omitted options, modes and schedules, and removed quotes from all text instead of only from expressions.

**Fix.** A document's hash includes its size after a new encoding. Definitions include table options and comments, the `sql_mode` of stored programs, and routines' characteristics.
Events' times were added and removed again: each applier evaluates `STARTS SYSDATE()` itself, which cloned a lagging replica.
The primary sends one SQL text to all copies, so releases can be mixed. The added definitions are compared only between equal MySQL versions, like expressions.

| Hash of 50,000 small documents on 9.3.0, one run on a busy machine | Time |
| --- | --- |
| Text only | 0.11 s |
| With the size (chosen) | 0.18 s |
| With each value's `JSON_TYPE`, through `JSON_TABLE` | 1.00 s |

The plain `JSON_STORAGE_SIZE` would report false differences: it gave 77 bytes after a partial update, and 62 for an equal document.

**Tests.** `TableQueriesIT`, and the SQL case `options_and_schedules_are_equal` against false differences.

**Cost.** The time above. A replica that differs in a newly compared definition is cloned.

**Open.** Types with equal text and equal total size look alike (`TableQueriesIT.checksumsTellSignedFromUnsignedJsonIntegers`); events and reads have only the text.
Quotes inside an expression's literals were [fixed later](comparison-ignores-quotes-in-literals.md).
