# The Kafka connector ignored an offset of `earliest`

**Found by** the independent tester of the clients (`kafka_ignores_edited_offset.py`).

**How it showed.** An operator set a stopped connector's offset to `earliest` or `snapshot`. With `snapshot.mode=no_data` it resumed at `latest`, and skipped changes without an error.

**Cause.** `ShardOffsets.restoreStart` treated a stored position without a token as no offset.

**Fix.** Any stored position is used. Refusing the edit in `alterOffsets` was rejected, because it would not cover an offset that is written to Connect's topic.

**Test.** `ShardOffsetsTest.storedNamedPositionOverridesTheSnapshotMode`.

**Cost.** None known.
