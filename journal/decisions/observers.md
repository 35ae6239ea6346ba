# Observers

## Problem

A shard had exactly three copies. More read capacity, heavy SQL or a copy in another region had nowhere to go, a planned move ran on two copies for a whole clone, and the loss of three voters meant a restore.
A fourth Raft peer was excluded by reading the code: the recovery rule, retention, flow control and the repair's trust all count peers.

## Decision

An observer is the ordinary node on a second `Consensus`, which fetches committed entries. The role machine, feed, cache and listeners are unchanged, except for two checks of `isVoter()`.
No option below was built twice; the rejected ones fell to the reasons given.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Transport for reports and services | The Raft port; HTTP with the admin key | HTTP, like the log fetch. The Raft port's certificates and event loops are sized for two peers |
| Who polls | Voters poll observers; observers poll voters | Observers. An absent one then costs a voter nothing, and one exchange carries both reports |
| Who lists observers | The shard's log; the topology | The topology, because nothing about a quorum depends on it. Voters refuse an unlisted one: nobody would compare it |
| Comparison | As a fourth member of the voters' group; one group of two for each observer | Its own group. A shared one waits for its slowest member at every request, and every rule of `CopyTrust` would need an exception |
| Repair | By keys; by clone | By clone. A repair by keys holds shared locks on the primary while it queries the copies, so 80 ms would become commit latency. It would also give every consumer events for one observer's fault. The voters' repairs reach an observer through the log, so only its own faults cost a clone |
| When its mark is lifted | When it equals the primary; when the voters have no mark either | The latter. In `ObserverIT` the primary and the observer lack a saved row, and agree |
| When it clones | When it differs from the primary; when a replica also agrees with the primary | The latter. The observer can be the first to show that the primary is wrong |
| After a mismatch | Discard and clone; stop | Stop. It can hold the only version of an acknowledged write |
| The loss of all voters | A new forced mode of Raft; three new generations, one on the observer's disk | Generations. To the recovery rule those are three old disks, so the epoch, the election and the fork already exist. The empty voters get new directories, which makes the write of `cluster.yaml` the only commit point. Moving the old directories first would have let an interrupted command start an empty shard |

MySQL donates one clone at a time, so an observer's clone stops when a voter reports that it needs one. A paused observer did not stop, and a shard without its other replica took no writes until the donor's `net_write_timeout` of 60 s.
The donor therefore kills its clone sessions when the first voter starts to need a clone. The sessions do not name their node, so killing them from the waiting voter would let two voters end each other's clones for ever.

A chunk of the background comparison aims at 3 ms, including the network. At 80 ms it would stay at its minimum of 500 rows, so an observer's target adds 1.25 round trips. Its rate was not measured.

## Numbers

One shard with an observer at a round trip of 80 ms, 100 transactions a second, on 4 cores of a machine whose load was above 100. `ObserverFaultIT` ran 17 faults once each.
The checker found no violation in 22,451 acknowledged writes, 260,436 events and 124,069 reads, which include a stream, token reads and SQL after waits on the observer.

| Fault | Longest pause of commits |
| --- | --- |
| The observer is killed, paused, partitioned, erased or gets an old disk (7 faults) | 53 to 116 ms |
| For comparison, a replica is paused or erased | 75 and 126 ms |
| The primary is killed while the observer is paused | 428 ms |
| The primary is killed | 478 ms |

The two-shard campaign with `-Dfault.profile=observers` did not reach its first fault on those cores: its streams never came within 250 ms. An observer's CPU cost for its source, and its throughput, were not measured.

## Wrong guesses

- A test expected a client of the observer's zone to move to it after discovery. A client moves for delay or load, and a lone one on an equally fast replica has neither reason.
- `nodes promote` first decided from the observer's marks whether to wait for a primary. A prepared XA transaction that no copy could repeat arose as a mark only during the promotion, and the command waited ten minutes in silence. It now watches the new voters.

## Found by an independent test

| Fault | Correction |
| --- | --- |
| All three voters lacked a row that the observer had. Its clone deleted the last copy, and no repair had saved the row | The clone preserves an observer's data if only a comparison found the difference |
| `nodes promote` took three paused voters for lost, and looked only at the position of the observer's log | It asks each observer which voters it reaches, and whether its log continues its data. It orders logs by their last fork first |
| `nodes add`, repeated after a timeout, added a second observer. A repeated `nodes promote` no longer knew the id | Both resume |

A divergence is not stored. After the voters were started empty by mistake, the observer has the only data, and a restart makes it promotable.

## Moves

A move through an observer is not part of the product. It needs evidence for partitions at each step, and the test proxies cover neither the gossip nor a machine that changes its id.
Its design: a voter's binding names the machine whose certificate stands for it, so no key travels and a spare can replace a voter without the authority. The primary commits that binding with the three generations as its condition,
while the third voter and the observer are current and without marks. The observer then restarts under the voter's id by itself.
