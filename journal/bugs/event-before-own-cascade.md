# An event had the values from before its statement's own cascade

**Found by** the earlier random tests of cascades; admitted as X34.

**How it showed.** A `BEFORE UPDATE` trigger deleted its row's parent, under `ON DELETE SET NULL`. The row had NULL, and its event the parent's id.

**Cause.** MySQL logs the row as it read it, with the statement's changes. InnoDB writes only the changed columns, so the cascade's value stays.

**Fix.** `RecentCascades` applies the cascades since the table's previous logged row to the images. Each column of a composite key that the statement left unchanged gets the cascade's value. If it cannot tell the result, the event keeps the logged values, and a `cascade` without values follows.
That stays open for cascades that may have been skipped, second-level cascades, text that Java cannot compare, chained values, more than 10,000 cascades, and columns that a key, a virtual column or another foreign key can use.
A cascading delete needs no correction: on 9.3.0 the update then brings the row back, with the logged values.

| Rejected | Reason |
| --- | --- |
| No values for any suspect row | A multi-table delete, or one of several rows of a self-referencing table, would lose right events |
| A `cascade` in place of the event, only where the result is unknown | Built first. The differential test then lost a right update of another column |
| Read the row from the primary | Later statements of the transaction can have changed it |

**Tests.** `CascadeIT`, `CorrectedEventsIT.eventHasTheValuesAfterItsStatementsOwnCascade`. `KnownIssuesIT.eventHasTheValuesAfterChainedCascadesOfItsStatement` is expected to fail.

**Cost.** Tokens and formats are unchanged; a node of an earlier release sends the logged values.
That MySQL reads a row only after it has written the previous one is an assumption, which the tests support only for their statements.
