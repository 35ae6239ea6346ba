# Two members owned one shard

**Found by** the independent tester of the clients; the twins by reading the code.

**How it showed.** An owner and its standby paused for 3.5 s and returned together. Both started handlers for one key, out of order, until the former owner's next heartbeat.

**Cause.** The leader answered from the stored owner while the standby's assignment waited for its commit, and so gave the former owner a new lease of 3 s.
Nothing recorded leases, which had three more effects. An owner that ignored a release request was replaced while its lease ran. After a reset, the shard moved as soon as
a response to the former owner was being sent, whether or not it arrived. A failover after a reset forgot the former owner.

**Fix.** `OwnerLease` records each confirmation. A leader first stops confirming an epoch, and assigns another member only when the lease has expired, or its holder has released the shard or left.
If the assignment is never committed, the next heartbeat submits another. A new leader assumes a lease of the stored owner, or of an unknown member if there is none.

Rejected: a log entry per confirmation, which adds fsyncs for idle groups. Letting the assignment pass and withholding the new owner's confirmation, because a new leader
could then trust no stored owner, and every group would stop for 3 s after a failover.

**Tests.** In `GroupCoordinatorTest`: `expiredOwnerIsNotConfirmedWhileItsReplacementIsPending`, `liveOwnerIsAskedToReleaseAndReplacedIfItDoesNot`,
`resetKeepsTheShardFromOthersUntilItsOwnersLeaseExpires` and `newLeaderHonorsTheLeaseOfAnOwnerThatWasReset`. The second and third had asserted the immediate move.

**Cost.** Up to 3 s more before a shard moves to another member after a reset or an ignored release request, and before an existing group without an owner starts under a new leader. No format changed.
