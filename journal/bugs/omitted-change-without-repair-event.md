# A change that MySQL omitted can have no row event (open)

**Found by** the `sql` fault profile (cluster seed 1000020, schema `seed240020518_0`), once `EventMirror` no longer reloaded a table after a `cascade` event without values.

**How it showed.** Under `LOCK TABLES`, a `REPLACE` of a keyless row preceded a failing statement, and was not logged. The transaction ended with the `cascade` event,
and the table was quarantined. The sum of the events kept the row's former version.

**Cause,** from the transcript. A later update of the row reached the replicas as an upsert, so the comparison found no difference in it, and the repair sent no event.

**Not fixed.** By then no copy has the former version. The `cascade` event tells consumers to load the table again. `EventMirror` therefore lets that event
remove a keyless row only if a savepoint or a failure under `LOCK TABLES` has occurred since the last comparison, and a later event has the row's unique value.
The outdated image of a [suspect row](event-before-own-cascade.md) removes one keyless row, whose other values must match.

**Test.** `KnownIssuesIT.changeThatMysqlOmittedUnderLockTablesHasARowEvent` is expected to fail.
