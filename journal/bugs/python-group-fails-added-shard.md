# A Python group took an added shard for a fork

**Found by** the independent tester of the clients: `clients/python_group_fails_added_shard.py`.

**Symptom.** The nodes received the new `cluster.yaml` 1.5 s apart. Up to 3 of 12 groups never consumed the new shard, and waited for a reset.

**Cause.** An updated node assigned the shard, and the member subscribed through one that lacked it. That node checked the token before the `shard` parameter, and
answered `INVALID_TOKEN`. `UNKNOWN_SHARD` would have ended the whole member, unlike in Java.

**Fix.** The node checks the parameter first. Python treats `UNKNOWN_SHARD` as the failure of one shard, which a member retries after 5 s.

**Tests.** `HttpApiIT.reportsEachErrorWithItsStatusAndCode` and `test_added_shard.py`.

**Limit.** An HTTP request that names the shard only by a token still gets `INVALID_TOKEN` from a node with the old file. A retryable error was rejected, because that node
cannot tell the token from one of a larger cluster, for which the manual promises that error. A valid token of its own shard in the same request does not show that the other
token is of this cluster. Expected failure: `AddedShardIT.nodeWithTheOldFileRefusesATokenOfTheAddedShardRetryably`.
