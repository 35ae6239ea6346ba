# Operating from the manual

What following the manual step by step showed, and the decisions that came of it.

## Markers of local clusters

A local cluster's markers in `/dev/shm` outlived its directory. Deleting a marker is always safe, because it only starts
a recovery.

| Option | Result |
| --- | --- |
| Keep the markers in the cluster's directory | Rejected: they would survive a reboot or a restore together with an old disk. |
| Each start deletes the markers of clusters whose directory is gone | Rejected: containers can share `/dev/shm` and not see each other's directories. |
| `cluster stop` deletes them | Chosen. The next start needs all three nodes, which `cluster start` starts anyway; it took 4 s. |

A temporary cluster also has a small process that deletes its files if the JVM is killed. Markers still remain, until a
reboot, if a user kills the nodes and deletes the directory without `cluster stop`.

## The systemd unit

`systemd --user` exits at once on the development machine, which was not booted with systemd. `ReleaseArchiveIT` therefore
takes the command, environment, umask and stop behavior from the unit file and runs them directly. In a run as an
unprivileged user, a primary switched over and stopped in 2.6 s with status 143, and after its restart it completed a quorum
with one peer down, which needs its marker. Outside its state and cache directories, only the markers were found in `/tmp`,
`/var/tmp`, `/run` and `/dev/shm`. `PrivateTmp`, `ProtectSystem`, `RemoveIPC` and `LimitNOFILE` have only the static check.

That run first used the hosts 127.0.0.21 to 127.0.0.23, which got equal ports. Every MySQL server also binds 127.0.0.1, so
two of them could not start, and their nodes logged in to the third and changed its settings. A node now compares
`server_uuid` with its own data directory, and `cluster init` treats all loopback addresses as one machine.

The manual's `cp -r BUNDLE /etc/tidemark` created a subdirectory when it was repeated for a certificate rotation, so the node kept
its old certificate. It now says `cp -rT`.

## The console with 48 shards

`ConsoleFleetIT` runs one real node and 143 mocks. One mock that never answered slowed every refresh to 3.1 to 3.4 s. A
collection now waits only 200 ms for a node whose previous request failed, and the page polls at a fixed rate: 1.0 s. A shorter timeout
for all nodes would have shown slow ones as down. A replica 1.2 million transactions behind also looked healthy. The page now
marks a copy that lacks what was durable one poll earlier, which needs no threshold per workload.

## A new certificate authority without restarts

Step 1 of the rotation needed a restart of every gateway and of 300 teams' consumers. One that was missed kept working on its open
connections, and failed at the next failover.

| Option | Result |
| --- | --- |
| A gateway trusts the `ca.pem` of `--certificates`, as a node does | Rejected: a loopback gateway has none, and it does nothing for consumers. |
| Replace the client when the file changes, as a node's HTTP forwarding does | Rejected: it ends every subscription. |
| Poll the file on a thread of each client | Rejected: one more thread, for a value that only a handshake uses. |
| Read the file before each TLS connection, on the thread that resolves the name | Chosen. `ConfigReloadIT` keeps a gateway, a subscription and a JDBC client across a rotation and a rolling restart. |

Addresses are not followed: a client works with two of three nodes, and a DNS name avoids the change.

## A health check that waited for the disk

On two cores, with a disk that other tests shared, both replicas left service for 2 s with `MySQL does not respond` while they
applied two updates of a 48 MB row. Each health query then ran in a loop on a connection of its own during six such transactions (one run):

| Query | Three slowest, ms |
| --- | --- |
| `SHOW REPLICA STATUS` | 577, 415, 415 |
| Global variables | 191, 59, 33 |
| The process list | 47, 45, 44 |
| `SHOW GLOBAL STATUS` | 35, 34, 32 |

MySQL's applier holds its `data_lock` while it flushes its position and deletes an applied relay log. That run did not reach the
timeout of 1.5 s, so this is the likely cause, not a proven one. A longer timeout would delay the detection of a frozen server.
The check now lists the replication threads, and reads the status only when one is new or missing.

## Upgrades

`check-upgrade.sh` first ran from the baseline commit, and the upgraded node ended with a stack trace: the checkpoint layout changed before
0.1.0 without a new format version. Such a file is now refused by name. It is not treated as corrupt, because three upgraded nodes
could then all discard their logs.
