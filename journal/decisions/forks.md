# A log that may have lost writes forks into a new history

## Problem

After `force-recover`, or with two empty disks, the survivor's log can end before positions that consumers have seen. The next writes got those
positions again. An old token then read `null` with status 200, and a resumed consumer skipped the new writes. Separately, history ids were random, so
after half of all restores the new tokens sorted before the old ones.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| How tokens differ | Verdict |
| --- | --- |
| A new genesis | Invalidates every token and offset, also when nothing was lost. |
| Skip a range of positions | The best for released clients, but the log tail, the event tail, the row cache and every lag figure rely on consecutive positions. |
| The Raft term in each token | Needs no detection, but the lost nodes can have used the very term that the survivors elect next. |
| A new history id from the fork's position on | Chosen. The token format stays, and earlier tokens stay valid and unchanged. |

| When to fork | Verdict |
| --- | --- |
| In the `force-recover` command | Misses two empty or old disks, where no command runs. |
| Each node registers a disk id in the log, and a leader that sees an unknown one forks | Also forks when one harmless recovery overlaps an election. |
| A recovery that completes while a peer is silent or recovering records its term | Chosen. The term is stored and passed on in status reports, and the next leader asks one peer before it allows writes. |

A rebooted machine cannot be told from one with an old disk, so two simultaneous reboots fork too. Then no token lies beyond the fork.

## Cases that changed the design

- The survivor can be a paused leader that never saw the lost term. Empty peers would follow it without an election, and so without a fork. Such a
  recovery therefore spends its vote one term later.
- A frame of events has one history id, so a delivery ends at a fork.
- A read can be admitted before the fork and reach its position after it, so tokens are checked again after a wait.
- A follower that has not applied the fork must not call a new token invalid. Forks keep the low 22 bits of their genesis id, and such an unknown, later id is retryable.
- I expected released ids to need a new token prefix to sort first. They are positive, so setting the highest bit is enough.

## Cost

A read result has no history id, so a notice precedes the result of a token from before a fork. A released client ignores it, and gives the
result's position the old history. That token then fails. Capping its position at the fork would avoid the error, but would let a second read go back in time.
