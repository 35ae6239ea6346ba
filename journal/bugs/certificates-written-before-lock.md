# A second process overwrote a running node's certificate copies

**Found by** a review of the code.

**How it showed.** A node that was refused with "in use by another node process" had already written `mysql-ca.pem` and `mysql-identity.pem`.

**Cause and fix.** `Node` wrote them in its constructor. It now does so after it has locked the directory.

**Test.** `ConfigReloadIT.nodeWritesNothingToALockedDataDirectory`.

**Cost.** None.
