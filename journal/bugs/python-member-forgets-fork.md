# A reassignment ended a Python member's `INVALID_TOKEN`

**Found by** a developer, beside the [fix for restores](python-member-ignores-restore.md), and reproduced by `python_member_hides_lost_writes_after_fork.py`.

**How it showed.** A fork lost a row that the member had handled. After its session ended and it got the shard again, it consumed the new history and reported no failure.
If its handler was running meanwhile, the failure was not kept either.

**Cause.** The failure belonged to the worker of one epoch.

**Fix.** The member keeps the failure of an ended worker until the status shows a reset after that worker's start. A release always carries the worker's position, which the leader
checks before the ownership, so the worker learns of the fork even if it ends before its stream fails. Checking that position with a wait was rejected, because it needs another request for each reassignment.

**Test.** `test_lost_position_fails_the_shard_across_reassignments_until_a_reset`.

**Cost.** Such a member needs a reset or a restart for that shard.

**Limit.** A member that has no position after the fork, because its handler failed for the first lost event, reports nothing if the shard is reassigned before its stream fails. That was not reproduced.
