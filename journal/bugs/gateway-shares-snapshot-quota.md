# Through gateways, one API key took the snapshots of all keys

**Found by** the independent tester of the clients (`gateway_key_takes_all_snapshots.py`).

**How it showed.** Beside slow snapshots of one key, another key's snapshot did not start, although half of each node's limit was free.

**Cause.** A gateway subscribes with the admin key, for which the node counted every relayed snapshot.

**Fix.** The gateway names its subscriber's key in a `QUOTA_KEY` frame, and the node counts by that name. Only the admin key may send it.
A limit in the gateway was rejected, because it knows neither the node's limit nor the other gateways' snapshots.

**Test.** `SnapshotIsolationIT.eachKeyHasItsOwnSnapshotQuotaThroughAGateway`.

**Cost.** The binary protocol has a new, negotiated frame. Gateways can now use all of a node's snapshots instead of half.
