# Failover history, lag in seconds and a lost node in the console

## History

After a failover the console showed only "leader of term 4". The cause was in the log of a node that might be dead.

| Option | Result |
| --- | --- |
| Derive it in the browser | Not built: it misses whatever happens while no page is open |
| A Raft entry from each new primary | Not built: it needs a capability and a snapshot section, and the new primary may not know the cause yet |
| Each node stores what it observes, and a request merges the three lists | Chosen: it changes no log format, and adds no I/O to a promotion |

Only the old primary knows why it left, so it reports that in a status attribute. Without a report within a second of the promotion, the
cause is that it stopped responding. Its peers cannot tell a crash from a freeze or a partition. A node that was absent records the change
late, so the merge prefers the earliest record that names a predecessor. The cost: a replaced node starts with an empty list, and a primary
that lasts less than the sampling interval of 100 ms can be missed.

## Lag in seconds

The first design used only the browser's samples, which would show a replica that is an hour behind as one second behind on a new page.
The commit time in the log is exact, but can need a disk read on the node whose disk is the problem. So each node samples its own watermarks once a
second. A partitioned node sees no lag of its own, so the console shows the larger of the two lower bounds.

## A lost node

The overview waits 2 s for a frozen peer, so a timeout on it cannot detect a frozen serving node within 3 s. The page therefore also requests
`/v1/status` every 500 ms, with a timeout of 2 s. The links to other nodes omit the API key, which would enter the browser's history.
