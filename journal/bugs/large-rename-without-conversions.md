# A read-back returned another row after a rename of over 64 names

**Found by** a developer, from a tester's lead.

**How it showed.** One `RENAME TABLE` with 71 names swapped a table with a copy whose `ENUM` key had become `INT`. A read-back returned another row.
With a lossless copy, a deleted row gave `KEY_MISMATCH` instead of `null`.

**Cause.** Above 64 names or 4,096 conversions, the leader logged each column as truncated. That refuses absent rows, and accepts found ones.

**Fix.** Definitions are read in batches, for up to 1,000 names of a `RENAME` or `DROP`. If the conversions are too many, the names with the fewest keep theirs, and those are the swapped ones.
The other tables of a `RENAME` count as replaced. Doing that for all tables above 64 names was rejected, because it refuses a lossless swap of 22 tables.

**Test.** `KeyConversionIT.judgesASwapAmongManyRenames`.

**Cost.** Commits wait for the larger lookup, which was not measured.

**Limit.** A statement whose lookup an account statement blocks, and a dropped table beyond these limits, still count only as truncated.
