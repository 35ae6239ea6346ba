# Verifying backups and adoptions

## Backups

A backup was a clone with a marker file. `restore` accepted it with a damaged table, or for another shard, and a replica without a
leader could be backed up with no sign that it lacked writes.

| Option | Outcome |
| --- | --- |
| InnoDB's page checksums | Kept only for backups without a manifest. They need a running server, say nothing about the shard, and accept a whole file from another backup. |
| SHA-256 per file in a manifest | Chosen. `restore` hashes the bytes that it copies, so verification adds no pass over the data. |
| The exact position in the manifest | Not built. A local clone's GTID set is known only after recovery, which changes the files. The manifest has a lower bound, which `restore` checks against the recovered data. |

The first verification of 599 MiB took 6.8 s, because short commands run without the optimizing compiler and so without its SHA-256
intrinsic: 76 against 1,002 MiB/s in one run on a busy machine. `backup` and `restore` now use the `load` profile.

New backups have no marker file, so one that has lost its manifest is refused and not treated as an old one.

A wrong guess: the first test of an old backup changed a row's bytes, and the restore succeeded. The table was so new that the
backup's redo log rebuilt the page. The test now restarts the node before the backup.

To know that a node is current, `backup` takes the position of a primary whose term a majority reports. Asking the node alone is
not enough: it can have a leader and be far behind, or be a deposed primary.

## Adoption

A list of 15 variables missed `event_scheduler` and `group_concat_max_len`.

| Option | Outcome |
| --- | --- |
| Write the source's values into `cluster.yaml` | Not built. The file is shared by all shards and copied to each machine, and `adopt` runs on one. |
| Ask `performance_schema.variables_info` what was changed | Not built. It misses the variables whose default differs on the nodes. |
| Compare all variables with a running server that has the nodes' options | Chosen. The remaining list names what is harmless, so an unknown variable is an obstacle. |

The temporary server installs the source's plugins and components first. That finds missing libraries, and gives their variables real values.
`validate_password` made the creation of the generated accounts fail. It is no obstacle now: the temporary server relaxes the policy, and
new passwords have all four character classes, so that they can also be rotated under it.

A wrong guess: that the nodes' `rpl_semi_sync_source` would win over an installed `rpl_semi_sync_master`. On 8.4.2 the adoption
succeeded, and then no node could start. The copy now loses its installed semi-synchronous plugins.
