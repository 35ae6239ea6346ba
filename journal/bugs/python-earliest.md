# A Python group at `earliest` passed events that it never handled

**Found by** the independent tester of the clients. A handler failed for a new group's first event, that event left the retention, and the restarted member continued after it without an error.

**Cause.** The stored offset was the word `earliest`, which the member replaced only after a handled batch.

**Fix.** The member commits the stream's first heartbeat before it polls events. Storing a token on the leader was rejected, because a reset to `earliest` could then expire before its first member starts.

**Test.** `test_earliest_is_committed_before_failing_first_event`. **Cost.** One more commit per start.
