# Open faults in restoring prepared XA transactions

**Found by** the independent tester of the core. Neither is fixed.

| Fault | Cause | Possible fix |
| --- | --- | --- |
| A prepared branch without changed rows is missing from `XA RECOVER` after a switchover or failover. No row is lost | MySQL logs no prepare for it | A switchover could hand over its xid; a crash leaves no record of it |
| Two prepared transactions that changed different rows of a keyless table fail every promotion | The second one's scan waits for the first one's row lock | Locate the rows without a locking scan |

`XaRestorer` counted failures by position, which each attempt changes, so not even an operator could end the second fault. It now counts by xid, and `force-promote`
gives a primary without one of the two transactions.

**Tests.** `XaTranslatorIT.transactionWithoutRowsStaysPreparedAcrossASwitchover` and `BlockingXaIT.newPrimaryKeepsBothTransactions` are expected to fail.
