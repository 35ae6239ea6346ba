# A cascade to NULL stopped a shard's Kafka records

**Found by** the independent tester of the clients. An application set a parent's referenced column to NULL, where the child's column is `NOT NULL` and the parent has no children. The shard failed at that event after every restart.

**Cause.** A `cascade` event has the parent's values with the child's column definitions, and its record's fields were required like the child's.

**Fix.** All fields of a cascade's rows are optional. Omitting such an event was rejected, because the converter should not decide which rows a cascade changed.

**Test.** `ShardConverterTest.cascadeCanSetARequiredColumnToNull`.

**Cost.** The value schema of a cascade topic changes once, from required to optional fields.
