# A node that was rebuilt during a rotation refused the old password

**Found by** the independent tester of the operator's tools (`rebuilt_node_refuses_old_password_during_rotation.py`).

**How it showed.** Between `passwords rotate` and `discard-old`, a node lost its disk and replayed the log. Logins with the old password then failed on it.

**Cause.** An empty server starts with the newest passwords, so the replayed `RETAIN CURRENT PASSWORD` retained the new one.

**Fix.** A rotation first sets the current hashes again, which puts them into the log. Always cloning an empty node was rejected, because a shard without a donor must still replay. A shard that is added or restored during a rotation has only the new passwords; the manual says so.

**Test.** `CredentialRotationIT.nodeThatReplaysARotationAcceptsBothPasswords`.
