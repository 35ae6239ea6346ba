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
