# An upgraded replica kept values that the primary had recomputed

Found by the independent tester of the operator's tools. With the primary on MySQL 8.4.2 and a replica on 9.3.0, `ADD COLUMN` changed a stored generated column only
on the primary. Nothing was quarantined, and the replica answered the `ddl` event's token with the old value.

Each node chooses `old_alter_table` by its own version, and MySQL does not log it. So one server copied the table and the other did not. A replica now quarantines the
tables of such DDL if the logged server version and its own differ in that default. Deciding on the primary was rejected, because a replica can be upgraded between
the commit and its apply. Limiting it to tables with expressions was rejected, because the logged catalog can precede the previous DDL.

Test: `MysqlUpgradeIT.keepsItsSeriesAndAllRowsWithoutConfiguration`. Cost: table DDL during such an upgrade causes one comparison of its tables.
