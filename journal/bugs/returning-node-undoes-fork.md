# A node that missed a recovery could vote it away

**Found by** the independent tester of the operator's tools. The reuse of terms was a lead from reading the code.

**How it showed.** Two nodes went through four terms without the third. One lost its disk and the other stopped. After `force-recover` the
survivors acknowledged 30 rows in a lower term. The stopped node returned, won the election, and the survivors stopped instead of it.

**Cause.** A recovery continued one term after the highest that the running nodes knew. The absent node could be further, or in that very term, in
which case different entries shared a term and an index. A restored log started at term 1, so an old disk outranked it in the same way.

**Fix.** A recovery that may have lost entries, and a new log, start a new epoch of 100,000 terms, taken from the clock and at least the next one
(`TermEpochs`). Raft's own rules then refuse the old log. Two related holes are closed as well:

- A recovery could find its loss after it had spent its vote, when a peer died after reporting. Every node now leaves a term that it knows to be lost.
- A leader could be confirmed by the returning node before it had polled the voter that knew of the loss, and so not fork. A new epoch now implies the loss.

| Rejected option | Reason |
| --- | --- |
| Fence the absent peer by its generation | It needs a new certificate for a node that has lost nothing, and covers neither old disks nor restores. |
| Send the fork with votes and appends | It changes the protocol, leaves the time before the fork commits open, and leaves equal ids of different entries. |
| A fixed jump of the term | Two recoveries from the same log choose the same term. |

**Tests.** `RaftForkIT`: `keepsForkAndDiscardedEntriesWhateverTermAbsentNodeReached`, `keepsLaterForkWhenNodeOfEarlierForkReturns`,
`forksIfPeerDiesAfterItsReports` and `keepsNewLogWhenDiskOfReplacedLogReturns`. All failed before the fix.
`NewHistoryIT.requestsThatWaitBeyondAForkFail` has its case of an elected survivor again. That case showed no fault of the product: the test had written to a
primary without a quorum, and now waits for the recovery.

**Cost.** Terms have 15 digits. No format or message changed. Two recoveries that share no node's knowledge are ordered by the clocks only. A recovery
that only nodes of an earlier release decide starts no epoch.
