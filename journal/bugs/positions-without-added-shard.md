# Stored positions mishandled an added shard

**Found by** the independent tester of the clients. After `add-shard`, a Python subscription that resumed from its positions silently omitted the new shard. A stream of server-sent events could not resume, even with `from=earliest`.

**Cause.** Python took a mapping for a selection of shards. `Last-Event-ID` discarded every `from`.

**Fix.** Python refuses an incomplete mapping, as Java does, unless `shards` or `default_start` is given. A marker among the positions was rejected, because stored ones lack it.
HTTP applies `earliest` or `snapshot` to a shard that the id lacks. `latest` remains an error there, because it would skip events.

**Tests.** `test_positions_that_lack_a_shard_need_a_default_or_a_selection` and `HttpApiIT.shardThatTheLastEventIdLacksStartsAtEarliest`.

**Cost.** A Python program that selects shards by a mapping must also pass `shards`.
