# A truncated `tidemark.properties` was misread or misnamed

**Found by** the independent tester of the core (`run_disk_faults.py empty_state_file`).

**How it showed.** With an empty file the node reported "unknown version null". A file that ended within `primary_term` gave a wrong term without an error.

**Cause.** The format has no checksum, and the reader did not look for its end.

**Fix.** The last line break is required, and the error names the damage and the operator's step. An automatic clone was rejected: only this file tells
whether the data belongs to another history, which a node must never overwrite.

**Test.** `MysqlDataDirectoryTest.refusesEveryTruncationOfTheStateFile`.

**Cost.** None.
