# A node of release 0.1.0 refuses an upgraded node's snapshot token (open)

**How it shows.** During a rolling upgrade from d0cc66c, an HTTP consumer gets a snapshot's token from an upgraded node and sends it to an old one, which answers `INVALID_TOKEN`. Nothing is lost.

**Cause.** Such a token now ends with its cursor, and the old parser accepts one length.

**No fix was built.** These options were judged from the code:

| Option | Why not |
| --- | --- |
| Issue short tokens until the upgrade has ended | A consumer that resumes from one silently omits the rest of its snapshot |
| Refuse HTTP snapshots until the shard's capabilities are enabled | Any shard's node accepts the token and forwards the request, and capabilities cover one shard |
| Refuse them until every node of the cluster is known to be upgraded | It is safe, but needs a record of all nodes' versions. Without one, any node that is down would delay every snapshot |

**Test.** Only `old_node_refuses_new_snapshot_token.py`, which needs a build of d0cc66c. A test of the token's length alone would still fail after the last two options, which act only beside such a node.
