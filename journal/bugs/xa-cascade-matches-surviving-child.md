# The cascade of an XA transaction matched a surviving child

**Found by** reading the code; a developer reproduced it.

**How it showed.** An XA transaction deleted a parent and was prepared. A session then inserted a child of that parent with `foreign_key_checks=0`.
The child survived, but its `create` event was followed by a `cascade` event with its parent's key, so a consumer deleted it.

**Cause.** `InexactCascadeDetector` decided at the prepare, and the events belong to the commit.

**Fix.** `PreparedCascades` tracks unchecked writes to the descendants of each prepared transaction's tables. The `XA COMMIT` lists those tables in attribute 7, and their cascades lose their values.
No event is added, so all releases count the same events.

**Test.** `CorrectedEventsIT.cascadeOfAnXaTransactionHasNoValuesThatMatchASurvivingChild`.

**Cost.** Any unchecked write to the child removes the values, even of a row that does not match. So does a change of the primary between prepare and commit, because the new one has not seen the earlier writes.
A node of an earlier release still sends the values.
