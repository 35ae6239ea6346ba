# A clone missed a quarantine that began and ended during it

**Found by** a lead from reading the code. The missing mark was reproduced, but no wrong answer was: a clone normally applies the repair before it serves.
It would answer wrongly if its log lagged behind the repair, or if only the donor's upserts had corrected a row.

**Cause.** The recipient read the donor's marks only before and after the copy.

**Fix.** The donor remembers its last 10,000 lifted marks, and adds those that it lifted after the copy began. Repeating the clone instead might never end beside recurring quarantines.

**Test.** `MarkPropagationIT.cloneReceivesAQuarantineThatBeganAndEndedDuringIt`.

**Cost.** The clone quarantines those tables until it has been compared. A donor of an earlier release sends only its current marks.
