# Primaries return to their zones

## Problem

After a zone's outage, a fleet had 0, 24 and 24 primaries in its zones. The next outage then pauses half of the shards instead of a third. A rolling restart has the same effect, and so has a `hosts.txt` whose lines all start in one zone.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| A controller in the home shard's leader polls all shards and orders switchovers | It could offset a shard that cannot move, and count exactly how many move. But its traffic grows with the shard count, it stops with the home shard, and it needs a protocol for interrupted orders |
| Gossip each shard's primary, and let shards move when the counts differ | Messages grow with the shard count, and shards that act on the same old counts overshoot |
| A misplaced shard polls the others in its turn | Constant traffic on average, but bursts of 600 connections from a primary, for ever if the spread is even but not the expected one |
| **A preferred primary that is a function of the topology, as Kafka's preferred leader is of the assignment** | No message and no shared state. It makes a move that an exact count would sometimes spare, and leaves an imbalance of one for each shard that cannot move |

The function starts from the seeds and changes the lowest shard numbers first. Starting from the highest would swap the zones of many shards whenever one is added.

"A few at a time" comes from slots of the wall clock. A wrong clock can only let more shards move at once, and each switchover is safe by itself.

## What it must not fight

| Other actor | Rule |
| --- | --- |
| A node with another file or topology | The target reports whether it considers itself preferred. Without that, two nodes would hand the role back and forth during a change of `primary_zones` |
| `switchover` | The former primary holds the shard for an hour, in memory. Its restart ends the hold, which is what `rolling-restart` and maintenance need, so that command needs no flag. A named target holds too |
| A rolling restart or an outage | All three nodes must have served for a minute. That also warms the target |
| The handover from a slow primary | Its history excludes the node for an hour, and the target must have been no slower for 10 s |
| A migration | A switchover aborts a running `ALTER TABLE`, so a statement or transaction of 2 s defers the move |
| The shard's own load | A move pauses commits, which a busy shard pays for with a queue. From 500 commits a second it waits 30 minutes instead of one. Never moving would leave a fleet that is always busy unbalanced for good |
| A preferred node that fails whenever it is the primary | The wait doubles with each move |

A local cluster's seeds are all in zone `a`. Rotating them would have changed which node `adopt` and `restore` use. Instead, the seed of an empty shard passes its first term to the preferred node, before there is a primary.

## Evidence

`PlacementSimulationTest` runs the production role machine of 48 and 200 shards by equal virtual clocks, each without any other shard. A zone is lost and returns. Each of its shards then moves exactly once, and no four moves start within half a second.
The idle cost is about 35 bytes in each status report between peers. `PrimaryPlacementIT` and the fault profile `zones` run real processes.

The profile's ten faults ran once each on 4 busy cores, and broke no promise. Commits paused for 0.6 to 1.5 s in eight. One pause of 8.2 s came before the move, when all three MySQL servers stopped responding at once.
In one of 4.0 s, refusing writes timed out, and restoring an XA transaction took 2 s. With two shards, the load never caught up on those cores, so the profile has one.

Reading the code found a fault before any run did: an error of the query for long transactions would have failed the primary over. MySQL's listing of sessions is known to fail while a statement has a character outside utf8mb3. The move now waits instead.

On 16 shards with very noisy hosts, the handover from slow primaries moved 14 shards within five minutes, so nearly all were excluded from their preferred node for the next hour. There, speed decides the placement and not the zones.

Other tests turn balancing off in `TestCluster`, because they attribute each change of a primary to their own steps. Their assertions are unchanged.
