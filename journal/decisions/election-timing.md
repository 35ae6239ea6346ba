# When a leader loses its term, and how long an election takes

## Problem

A run at five times the rate probably failed over with no fault, while the host withheld 92 s of CPU (replica-apply-cost.md).
Separately, one of five primary kills paused commits for 1,573 ms and events for 2,555 ms. Neither run's logs were kept.

## Budget

Writes must resume within 2 s. An election and a promotion take about 0.2 s, and up to 1 s on a saturated machine. That leaves 1 s for
detection. JRaft's 600 ms timeout tolerated only 600 ms, yet took up to 1,400 ms to detect a failure, because it is checked every 600 to 800 ms.

## Ways to lose leadership

Provoked with `experiments/overload-recovery/run_scenario.py`, one run each on a busy machine. Some of the later pauses fell after the load's end.

| Load or stall | Before | After |
| --- | --- | --- |
| 7,290 tx/s and 100 consumers for 12 s, with every process on two cores | No failover | No failover |
| Both replicas paused | The first pause, of 0.7 s, made the leader step down and restart MySQL | None in six pauses of 0.7 to 1.1 s |
| All three nodes paused, as by their host | The same | None in eight pauses of 0.7 to 4 s |

So steady overload did not cause a failover, but a stall did. That fits the lost run without proving its cause. No run reached the limits on
the health check (1.5 s), a stalled disk (6 s) or an invisible commit (30 s). The capture's and the writer's bounds delay appends and fail none.

| Change | Its own effect |
| --- | --- |
| A timeout of 1 s, checked every 50 to 150 ms | A frozen primary pauses commits for 1,194 ms at the median and 1,221 at worst; before, 976 and 1,195 |
| A leader without a quorum waits 1.25 timeouts | Covers stalled followers. With 1.5 it survived pauses of 1.3 s, but a partitioned primary that clients could still reach cost 1.8 to 2.2 s on the busy machine. With 1.25 and on reserved cores it cost 1.3 s |
| `PauseDetector` | Without it, the followers' timers won the race against the first heartbeat, and the series of pauses up to 1.3 s still failed over |
| A leader refuses pre-votes | Found in JRaft's source, which dates the lease from the slowest follower. Seen only in `RaftElectionIT` |
| A leader announces its lost quorum | When it could send but not receive, commits paused for 2.8 s without this and 2.0 s with it (medians, at 1.5 timeouts) |

A leader that alone stalls for over 1 s is still replaced. Nothing distinguishes that from a failure within the budget.

## The slow kill

**It was not reproduced**, in 8 kills before the changes and 30 after. Events never paused for longer than commits.

- One kill took 596 ms instead of about 320. The first candidate lost its pre-vote, and the other follower waited half a timeout. It now waits at most 150 ms.
- A split vote cost another 600 to 800 ms. With the previous delay, that would make about 1.5 s. One candidate now starts again after 100 ms.
  `RaftElectionIT` forces a split; none was observed in a kill.
- One kill took 1,409 ms on a saturated machine, with every phase slow: 410 ms until the port refused, 360 for the election, 480 for the
  promotion and 160 for the first commit.

The extra second of events is unexplained. That kill also had a read of 835 ms, and 1,573 + 835 is near 2,555, so a pause of the test's own JVM would fit.
We found no delay of 1 s in the visibility tracker or the commit notice. The client's 1 s delay between moves leaves a stream on a node that still serves it.
