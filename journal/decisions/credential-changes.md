# Changing credentials on a running cluster

## MySQL passwords

| Option | Outcome |
| --- | --- |
| Each node sets its accounts from `secrets.yaml` at startup, unlogged | Not built. Accepting two passwords and then one takes two rolling restarts, also for the application's password. |
| A replicated `ALTER USER ... RETAIN CURRENT PASSWORD` | Chosen. It takes one rolling restart, and none for the application's password. |

The chosen form has three hazards. Repeating the statement drops the password in use, so it also stores the rotation's id as an account
attribute. A node with an old disk must log in before it can apply the statement, so a refused login restarts MySQL with an init file
that sets the node's password. Gateways hold the admin key, so the endpoints also need a hash of the current passwords.

## Revoked API keys

"Has a leader" is not enough to trust the keys: after a partition, a follower knows its leader before it has applied the revocation. A
node therefore notes when it learned each commit index, and its keys are as old as the newest one that it has applied. A gateway needs
only one primary, because a completed revocation has reached all shards; requiring all would let one shard's failure stop the others.
The limit of 30 s is far above a failover, so that none suspends a key.

## Certificates

Of ten concurrent `issue-gateway` commands, one failed and one returned another host's key, because all used one intermediate file.
They now write only their output, and each command that changes the cluster directory holds one file lock.

Python 3.13 needs key identifiers in the authority too. Replacing the authority would need new files on every client. Signing it again
with the same name and key does not, since both of its certificates verify the same chains.

MySQL 8.4.2 starts with a chain in `ssl_cert` and only warns, but `ALTER INSTANCE RELOAD TLS` fails with "Invalid certificates" unless
`ssl_ca` has the intermediates. The node had logged that at debug level. It now passes a file with them, and reports a failed reload.

## require_secure_transport

MySQL counts a Unix socket as secure, but that would need a second node account, a socket factory for Connector/J, and a short path.
The node uses TLS on loopback instead, and only if the option is set, so the default path is unchanged.
