# A new group skipped the commits of its first second

**Found by** the independent tester of the clients.

**How it showed.** A program created a group with `setTables`, committed five orders and joined at `latest` 0.5 s later. The member handled none of them. After 1.5 s it handled all.

**Cause.** `OffsetResolver` used the group's creation time only if that was more than a second ago, and otherwise the end of the log.

**Fix.** `latest` always resolves from the creation time. A shorter threshold would only have narrowed the window.

That exposed a second fault. A search by time failed with `POSITION_EXPIRED` whenever its result was the position just before the first retained transaction, although nothing
after the time was missing. On an idle shard whose log was trimmed, that is every recent time. The log now tells that case from one in which a later transaction is gone.

**Tests.** `OffsetResolverTest.latestOfANewGroupIsItsCreation` and `timeExpiresOnlyIfATransactionAfterItIsNotRetained`.

**Cost.** One search of the log per shard and new group. If another shard's clock is behind, a new group can get events from that long before its creation.
