# A wait for a pooled connection outlasted its replica

Found by the independent tester of the clients. After SIGKILL of a replica, calls of `openReplicaConnection` waited for HikariCP's timeout of 30 s.

`ReplicaMonitor` counted every failed ping as an answer, also a refused connection. It also sent no ping before the pool's first connection, so a replica that died
just before the first call had the same effect. A ping that ends with a socket error now fails the waiting calls with SQLSTATE 08001, and pings start with the first call.
An error from the server, such as too many connections, still counts as an answer.

Test: `JdbcClientIT.waitForThePoolFailsRetryablyIfItsReplicaIsKilled`. No cost.
