# The expiry metric ignored the authorities

Found by an independent tester: with an intermediate certificate that expired in 2 days, the metric showed the node certificate's 365.

It read only the first certificate of the chain. It now takes the first expiry on the path to the trusted authority, and so does `certificates list`.
Tests: `NodeTlsTest.expiresWithItsAuthority` and `CredentialRotationIT.mysqlLoadsCertificateOfIntermediateAuthority`. No cost.
