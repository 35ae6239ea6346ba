# Replicas skipped rows beside a quarantined table

Found by the independent tester of the core. A migration numbered a parent table differently on the replicas, which quarantined it, and then filled a child table.
Both replicas lacked the children and had no mark on them. After a prompt switchover, the comparison removed them from the former primary too.

While any table is quarantined, the applier is `IDEMPOTENT`, which ignores a failed foreign key check. Rows of every table that foreign keys connect to a quarantined
one are now applied without checks, unless they can cascade. For cascades, inexact DDL also quarantines the connected tables. Doing that for a difference that only
a comparison found was rejected: an undecided key would keep all related tables on the primary until an operator acts. A cascade through such a key can
therefore still leave a difference for the next comparison.

Tests: `UndecidedParentIT` and the SQL case `child_of_quarantined_parent`. Cost: those rows are rewritten during a quarantine.
