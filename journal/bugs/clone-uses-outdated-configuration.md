# A clone used other addresses and authorities than its node

**Found by** the independent tester of the operator's tools.

**How it showed.** After `replace-node --host`, a running peer tried to clone the former address without end. A `ca.pem` in UTF-16, which nodes accept, failed every clone.

**Cause.** `PeerClone` kept the configuration of the node's start, and gave MySQL the operator's file.

**Fix.** It reads the last valid configuration for each attempt, and gives MySQL the node's [validated copy](mysql-loads-refused-certificate.md).

**Test.** `CloneAfterReloadIT`.
