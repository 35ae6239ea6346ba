# A node without a MySQL process reported itself as primary

**Found by** the recovery tests, which then waited around it. The first fix covered only the status. The independent record checker
then found that `/health/primary` contradicted it, for under 150 ms (H10).

**Cause.** The status took the role from the role machine, which learns of the process's end only in its next step.

**Fix.** `ServingState.getReportedRole` is `recovering` without a MySQL process. The status, the health checks and the role metric use it.

**Test.** `RoleRecoveryIT.waitUntilRestarted` asserts it for every status that it polls. The window is short, so that does not fail every time without the fix.
`HttpServerTest.failsTheHealthCheckAsSoonAsMysqlEnds` does.

**Cost.** None.
