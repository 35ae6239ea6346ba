# `replace-node` took a stopped peer for an exact copy

**Found by** the independent tester of the operator's tools (`replace_node_ignores_marks_of_stopped_peer.py`).

**How it showed.** It retired the only exact copy while one of the two quarantined peers was paused.

**Cause.** A node that is down reports no marks. Neither does an empty one.

**Fix.** If one peer has marks, the other must serve or report a log, and have none. Refusing whenever a peer is down was rejected, because two lost machines must be replaceable.

**Cost.** With two lost machines and a quarantined survivor, the command needs `--accept-data-loss`, because `force-promote` needs a quorum.

**Test.** `InexactPromotionIT.exactCopyCannotBeReplacedWhileAQuarantinedPeerIsDown`.
