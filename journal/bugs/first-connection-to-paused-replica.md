# The first connection to a paused replica failed after 6 s instead of 2

**Found by** the independent tester of the consumers' fixes.

**Cause.** `ReplicaMonitor` suspended its ping timeout until the first handshake had ended, because loading the driver's classes can take longer.

**Fix.** The first ping reads the server's greeting on a plain socket, and the timeout applies to that wait. A flag per JVM was rejected, because it misses a JVM's first connection.

**Test.** `JdbcClientIT.monitorFailsTheFirstConnectionToAFrozenReplica`.

**Cost.** MySQL counts an aborted connection when a client first uses a replica. A server that pauses after its greeting still takes the handshake timeout.
