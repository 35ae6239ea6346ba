# Peer capabilities

## Problem

A new log format or replicated command stops a node of the first release, and a rolling upgrade runs both releases in one shard.
That release has no handshake between peers.

## Options

| Option | Result |
| --- | --- |
| Raise the frame version | The released node closes the connection. |
| Append to the status response | The role's name is the rest of that message, so the released node cannot parse it. |
| A new message type | The released node passes it to its Raft handler, which fails it, at every poll. |
| Send the capabilities in the status request, whose body the released node ignores | Harmless, but role and attributes would arrive in different messages. A quarantined leader must read a peer's `visible` and its rank together. |
| **A version byte in the request selects a longer response** | Chosen. |

The first four were rejected from the code, without a run. The chosen one ran beside released nodes during an upgrade of one node at a
time: no node logged a message error, and all three enabled the capabilities within 410 ms of each other after the last restart.

The enabled set is stored before it takes effect, and peers report it. A node with an empty disk thus learns it from one peer, which
`force-recover` needs. Service requests have their own connection, because a 16 MiB response would delay heartbeats.
