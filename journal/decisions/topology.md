# The topology is stored in the cluster

## Problem

A moved node or an added shard needed a new `cluster.yaml` on every node and a restart of every consumer with a new `client.json`. Two failures were reproduced at e2265c8d:
a group member with the earlier file skipped an added shard without a warning, and after `replace-node --host` and a switchover to that node, HAProxy's writes failed and groups stalled silently.

## Decision

One document is a compare-and-set register in shard 0's log. Nodes store the highest version and spread it by gossip. It is a hint: voters are decided elsewhere, and only copied into it.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who decides a voter's machine? | The home shard; the voter's own shard | Its own shard's log, and without a leader the operator. A restored home shard could give one generation to two machines, and a replacement must work while the home shard is down, also in the home shard itself |
| May a node take a peer's generation from the topology? | Only from its log; from anywhere | From anywhere, as a maximum. Files are no longer copied, so a node with a wiped disk has only its first file, whose peers may both be gone. It cannot reach its log without first learning them |
| Who decides an address within one generation? | Each node registers itself; the shard's leader reports all three; the topology | The leader, from its file. Editing `cluster.yaml` was documented and keeps working. One report per shard also keeps a swap of two zones atomic |
| How does a leader report? | Its own compare-and-set of the whole document; a small report that the home leader batches | A report. With 200 leaders, as when zones are added, compare-and-set would retry with quadratically many documents of 170 KB |
| Spreading | Every node polls the home shard; a fixed tree; gossip | Gossip: a push to both peers and four random nodes, and one idle exchange a second. Polling loads three nodes in proportion to the fleet, and stops with them. A tree needs repair |
| A restored or forked home shard | Merge the documents; adopt the highest, and let shards repeat their reports | Adopt. Before its first change in a term the leader polls all nodes. A version that was unreachable then wins later, and the reports restore the rest, so no merge rule is needed. Equal numbers are ordered by checksum |
| How clients hear of it | A connection of its own; the document on every connection; a notice on every connection | A notice of 33 bytes, and a fetch where it is newer. The document on each of 144 connections would be megabytes per client. Only a client without a serving connection opens a probe |
| An added shard that does not run yet | Visible at once; `pending` until it has a leader | Pending. Otherwise every new subscription's `whenStarted` waits for the operator to install three machines |
| Tunnels and proxies in `client.json` | Detect that the dialed address differs from the server's; a key | The key `fixed_addresses`. Detection also fires for a DNS alias, and would then silently stop following moves |
| HAProxy | Lua with its HTTP client; DNS; a process that rewrites the file | The process. An added shard needs a new listener, which only a reload gives |

## Numbers

`TopologySimulationTest` runs the production agent in virtual time, with 1 to 40 ms per message.

| | 2 shards | 200 shards |
| --- | --- | --- |
| Idle requests per node and second | 1.00 | 1.00 |
| Idle bytes of JSON per node and second | 1,447 | 879 |
| A change reaches every node, with one zone down and a leader that has polled in its term | | 0.50 s |
| The same as the first change of a term, whose poll waits 1 s for the lost zone | | 1.65 s |

Small clusters send more bytes because more of their exchanges are between peers, which include the shard's voters.

## Wrong guesses

- The cluster id was first a hash of the admin key, checked in every exchange. That key can be changed by editing a file, which would have discarded each node's stored replacements, beside an outdated `cluster.yaml`.
  The id is now fixed at the import, exchanges rely on the admin key alone, and a node trusts its stored file if either the credentials or the marker directory is unchanged.
- A version alone does not tell a client of a replacement while the home shard is down, and a later failover to that machine would have stalled its writers. The notice therefore carries the sum of the shard's generations.
- Reports of equal generations were accepted from any leader. An independent test restored a shard onto other machines and let the old ones return: the topology alternated each second, and one writer got commits on both quorums.
  A shard's entry now has the id of its log, and another log moves an address only with a higher generation. Preferring the later log was rejected, because a restore drill has a later one too.
- A node spread every generation of its file. One mistaken entry in a follower's file, for 4 s, evicted the primary for good. Only a machine with that generation's certificate, or `replace-node`, now starts the spreading.
- The client trusted whoever answered at a node's address. After another shard's node had taken over a host, a writer of shard 0 committed on shard 1. It now compares the id in `WELCOME`.
- Forty fault schedules passed, but 5 of 1,500 did not: replaced machines that knew only each other kept a quorum, because nobody contacted them. A node now also exchanges with the replaced peers of its own file. The first 500 schedules then passed; the other 1,000 were not repeated.
- `backup` used the addresses of its machine's file, which nothing updates any more.
- Prometheus 2.42 answered its own service discovery with 401: unlike a scrape, it has no default authorization type. It also keeps the last list of a seed that is gone, so the alert for a down node takes the maximum over a node's addresses.

## Not done

API keys and old passwords still have their own polls, of one request per node and second, beside the topology's one.
