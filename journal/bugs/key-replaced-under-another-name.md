# A read returned another row after a table swap had replaced its key

**Found by** the independent tester of the [previous fix](read-returns-other-row.md). `new_id` took the name of `id` in a shadow table, or between two renames,
and the read-back of an unpaid order returned a paid one. Four more conversions gave a false null, and two lossless ones gave `KEY_MISMATCH`.

**Cause.** A conversion was logged under the table's name at that time, and a rename compared only the definitions.

**Fix.** A rename logs the table's former name. `TableMoveTracker` on the leader follows those names back, and logs the table's conversions again under the new name:
all of them if it returns to a name that it had, and otherwise only its replaced columns. A drop ends a name's history.

| Other trigger | Fix |
| --- | --- |
| A shadow table has a `VARCHAR` that is too short for an `ENUM` | An `ENUM`'s capacity is its longest label |
| `ENUM` labels change case before another conversion; a shadow table appends a label | Definitions include the labels, which are compared |
| `MODIFY` of a `CHAR` under `PAD_CHAR_TO_FULL_LENGTH` | It counts as truncating |
| A table is renamed into a database that was dropped | `DROP DATABASE` logs a removal with unknown definitions |
| `COMMENT 'as'` | A quoted word is no keyword |

| Rejected option | Why |
| --- | --- |
| Refuse after every swap | Ordinary online schema changes would stop consumers |
| Follow the renames in the read, from its token | A shadow table is altered before the tokens of the writes during its copy |

**Tests.** `KeyConversionIT`: the two `refusesAKeyThatWas...` tests, `givesTheRowOrNullAfterATableSwapThatKeepsValues`,
`refusesAConvertedKeyOfATableThatIsMovedIntoARecreatedDatabase`, and new rows of its tables.

**Cost.** Logged conversions have two more fields. A column that a shadow table drops and adds again gives `KEY_MISMATCH` for earlier tokens, even if its values are copied unchanged.

**Open.** `INSERT ... SELECT id + 1` into a shadow table changes keys without DDL. Only a comparison of both tables' rows could tell it from an ordinary copy. It has an expected-failure test.
Conversions that a replica applied before its upgrade have [their own fix](upgrade-forgets-conversions.md).
