# The expiry metric missed a root authority

**Found by** the independent tester of the operator's tools (`expiry_metric_misses_authority.py`).

**How it showed.** The metric showed 365 days for a chain whose root expired in 2, if `ca.pem` also had the intermediate authority, or a later root of the same name.

**Cause.** It followed one issuer, and matched it by name.

**Fix.** It follows all issuers in `ca.pem`, by name and signature.

**Test.** `CertificateExpiryIT`.
