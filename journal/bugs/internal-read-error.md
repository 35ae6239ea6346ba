# An unexpected failure of a read was not retryable

**Found by** the review of the manual's exceptions. Both listeners turned an unexpected exception into `INTERNAL`, although the requirements allow a read only retryable errors.

**Fix.** HTTP reads and waits, and the binary listener, answer `UNAVAILABLE`. Making `INTERNAL` itself retryable was rejected: a stream uses it to report a position that it cannot pass.

**Test.** `HttpServerTest.unexpectedFailureOfAReadIsRetryable`. The binary listener's change has no test.

**Cost.** A client repeats a read that always fails until its timeout.
