# Commands overwrote the certificates of an operator's authority

**Found by** the independent tester of the operator's tools, as a lead.

**How it showed.** `certificates renew` and `replace-node` replaced the operator's keys with certificates that no node trusts.

**Cause.** They signed with `ca-key.pem` although `ca.pem` no longer listed that authority.

**Fix.** `renew` then refuses. `replace-node` requires the next generation's certificate before it changes anything, and keeps it. Asking for it afterwards was rejected, because the bundle would hold the old one.

**Cost.** None in availability or formats.

**Test.** `ClusterDirectoryTest.keepsTheCertificatesOfTheOperatorsAuthority`.
