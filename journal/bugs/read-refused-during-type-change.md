# A valid read failed permanently while a replica applied a type change

**Found by** the independent tester of reads: the key `"7"` gave `KEY_MISMATCH` while a replica changed the column from `VARCHAR` to `BIGINT`.

**Cause.** Values were converted twice: with the cache's definition, which was ahead, and then with MySQL's.

**Fix.** HTTP and `tidemark read` validate JSON values but pass them on unconverted. The dispatcher still converts them for the cache. If the query then
fails permanently or has another schema, it repeats the read with the original values. Waiting for the cache's definition was rejected: it blocks
reads for the whole `ALTER TABLE`, and does not help when MySQL is the one ahead.

**Test.** `KeyConversionIT.answersAValidKeyWhileAReplicaAppliesATypeChange`.

**Cost.** A second query for such a read. A JSON key whose form differs from the stored one, such as a decimal, finds its cached row on the dispatcher's thread.
