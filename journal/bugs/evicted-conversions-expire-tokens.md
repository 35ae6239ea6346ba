# Conversions of other tables made a token expire for reads

**Found by** the review of the [conversion summary](read-misses-converted-key.md). After 4,096 conversions anywhere, a token before the retained log gave `KEY_MISMATCH` for a table that no DDL had changed.

**Cause.** `ConversionSummary` kept one position of the last eviction for all tables.

**Fix.** `ConversionEvictions` keeps that position for each of the last 16,384 tables, by a hash of the name. An unbounded map was rejected, because each checkpoint has a copy in memory.

**Tests.** `ExpiredConversionIT` and `ConversionSummaryTest`.

**Cost.** Up to 256 KiB per checkpoint.

**Open.** An evicted conversion of any column refuses such tokens for its table, and beyond 16,384 tables for all. `ConversionSummaryTest` has an expected-failure test of the latter.
