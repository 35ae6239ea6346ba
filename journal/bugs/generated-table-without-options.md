# A generated CREATE TABLE lacked its options

**Found by** the earlier tests of generated statements; admitted as X37.

**How it showed.** Under `ANSI`, the `ddl` event of `CREATE TABLE ... SELECT` had no table or index options. Replicas created the table without them if the term ended before its correction.
The new test also found that `LIKE` a temporary table loses the character set in any mode.

**Cause.** Events used the logged text. The correction comes from `SHOW CREATE TABLE`, which can run only after the commit.

**Fix.** The decoder waits for the correction, as the feed does. `information_schema.TABLES` shows the uncommitted table under `READ UNCOMMITTED`, so the transaction
itself also carries the collation, the comment and `CREATE_OPTIONS`. They apply if no correction follows.
Parsing the writer's own statement was rejected: MySQL truncates it, and `LIKE` names no option.

**Tests.** `CorrectedEventsIT.ddlEventOfCreateTableSelectHasTheTableOptions`, `GeneratedStatementsIT.keepsTheTableOptionsWithoutACorrection`.

**Cost.** Such a statement delays the shard's events by one more commit, and its own commit by one query; neither was timed. Its event has the text of `SHOW CREATE TABLE`. The log has a new optional attribute.

**Open.** Without a correction, `ANSI` still loses index options, the tablespace and the `AUTO_INCREMENT` start (`GeneratedStatementsIT.keepsTheIndexOptionsWithoutACorrection`).
Restoring all of them would reimplement `SHOW CREATE TABLE`. Replicas quarantine that table, so only `force-promote` makes such a copy the primary.
