# A snapshot that resumed twice omitted a row that a cascade had moved

**Found by** a developer, who read the cursor's use at a fork. A cascade moved a row to the scanned keys, any table was renamed, and the consumer resumed and stopped again before the next row.

**Cause.** A cursor inside a chunk implies that the cascades up to its token are handled. The empty chunks around a rename advanced the token and kept the cursor inside its chunk.

**Fix.** An empty chunk moves the cursor to the start of its range, where it states the position of the handled cascades. Always using that position was rejected, because each resume would repeat the moved rows.

**Test.** `SnapshotIT.deliversARowThatACascadeMovesBeforeARename`.

**Cost.** A resume across a rename or a fork repeats up to one chunk.
