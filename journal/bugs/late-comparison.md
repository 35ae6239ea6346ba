# The background comparison took over a minute

**Found by** a measurement with 1,000 tables, which the journal admitted.

**How it showed.** In `core/comparison_of_many_tables_is_late.py`, the replicas of 80b3936 lacked an unlogged row for 97 s.

**Cause.** The pause after a small table's turn was at least 4.9 times the turn, however many tables were due.

**Fix.** The pause is at most what remains of that table's part of `repair.table_interval`. The script then measured 19, 19 and 21 s, at the same time on the same busy machine.
Comparing many tables in one query was rejected as a second comparator.

**Test.** `BackgroundComparisonTest` checks the pause. No integration test asserts the delay, which depends on the machine.

**Cost.** With thousands of small tables, one connection per node is busy for ten minutes after a promotion, and for as long as that many keep changing.
