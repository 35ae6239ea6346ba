# Replacing a machine without a membership change

**Problem.** `replace-node` must move a node to a new machine. The old machine may be dead, or only unreachable.

**Options.**

1. Raft membership change: add a new id, remove the old one. It needs a working quorum, but the case that most needs a replacement
   (one machine dead, a second rebooted) has none. The recovery rule is also stated for exactly three nodes. Not built.
2. Keep the id and change only the address. The new machine looks like an empty disk, which the recovery rule already handles. This was
   the first plan, and it is unsafe. If the old machine returns, it still dials its peers with a valid certificate. Old `b` plus `a`
   and new `b` plus `c` are then two disjoint quorums, and can elect two leaders in one term. Found by reasoning, before any test.
3. Keep the id and revoke the old certificate. A deny list must reach both peers before the new machine starts, and nothing enforces that order.
4. **Chosen:** keep the id, and put a generation number in both `cluster.yaml` and the certificate. A peer accepts exactly one generation.

With 4, the order enforces itself. The new machine has no marker, so it votes only after both peers have reported to it. A peer can report
only after it has switched to the new generation, and from that moment it drops the old machine's data. The check runs on every read of a
connection, not only in the handshake, because the old machine's connections may already be established.
`NodeTlsTest.acceptsOnlyOneGenerationAtATime` covers both cases.

**Cost.** The operator copies one file to the peers. They reload it without a restart, since restarting one of two surviving nodes would stop
the shard. `force-recover` skips one report, so it also skips this protection on the missing peer.
