# A gateway answered a new token from the old history's cache

**Found by** the independent tester of reads.

**How it showed.** Gateways were cut off while their shard forked. When a gateway's connection for reads returned before its subscription, it answered the
token of `status = 'PAID'` with `NEW`.

**Cause.** The gateway asked a node whether a token of another history is valid, and then compared its position with its own cache. It also announced a
new history just before it cleared the cache.

**Fix.** The read goes on only if the node's answer has the gateway's history, and fails with `UNAVAILABLE` otherwise. The cache is cleared first.
Refusing only later ids was rejected: an earlier token is answered wrongly too if the gateway follows a fork that a second one has discarded.
A node from before a restore now also refuses the restored shard's tokens retryably, instead of calling them invalid.

**Tests.** `BinaryServerTest.gatewayAnswersOtherHistoriesOnlyWhileItFollowsThatOfTheNodes` and `LineageTest.copyFromBeforeARestoreRefusesNewTokensRetryably`.

**Cost.** Such reads are retried until the gateway's subscription has passed the fork. A token of another cluster that was restored later is retried until
its timeout, instead of failing at once.
