# An interrupted `restore` or `adopt` led to an empty shard

**Found by** reading the code, and reproduced with SIGTERM.

**Symptom.** After the interruption the seed had no `mysql` directory, so starting the nodes created an empty shard that accepted writes.
An interrupted `adopt` also left its source read-only. `restore` recorded that the history is a restored one only after it had installed
the data, so a kill between the two steps gave a history that consumer groups take for an initial one.

**Fix.** A node refuses to start beside a staging directory unless it has data. A shutdown hook of `SourceFence` makes the source writable,
and excludes the installation of the copy. `restore` writes the state into the copy before the rename.

**Rejected.** `FLUSH TABLES WITH READ LOCK` would end by itself after SIGKILL too. But it waits for every running query, and writers would
pile up for the whole comparison instead of getting an error. After SIGKILL the source stays read-only, which loses nothing, and the
command has printed the statement that reverts it.

**Test.** `CutoverIT.interruptionLeavesTheSourceWritableAndTheSeedUnableToStartEmpty`. The order of `restore`'s two steps has no test of its own.

**Cost.** None.
