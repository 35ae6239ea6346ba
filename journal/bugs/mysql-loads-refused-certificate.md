# A restarted MySQL loaded the certificate that its node had refused

**Found by** the independent tester of the operator's tools (`restarted_mysql_loads_refused_certificate.py`).

**How it showed.** A node kept its previous certificate beside an invalid file. Its MySQL was killed, restarted without TLS, and could become primary.

**Cause.** MySQL read the operator's files.

**Fix.** MySQL reads copies in the data directory, which the node writes only from content that it has validated. They replace the separate authority file of the reload. The cost is a second copy of the private key, with the same permissions.

**Test.** `CredentialRotationIT.restartedMysqlKeepsThePreviousCertificateBesideAnInvalidFile`.
