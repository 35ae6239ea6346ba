# Settings without copied files

## Problem

A changed setting needed a new `cluster.yaml` on 144 machines, applied to all shards, and a misspelled MySQL option was found only by a node that no longer started.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a value lives | A list of overrides in the topology, changed by its compare-and-set | The topology's `settings`: they are copies of one node's file, which would overwrite a change. Rewriting each node's file: configuration management owns it |
| Who checks it | Every running node that it affects, with `mysqld --validate-config` (about 0.08 s) | The command: its machine can have another heap, release or MySQL, or none |
| How a start finds it | `overrides.yaml` in the data directory. Only a new disk asks other nodes | A request at each start, which would delay a restart in an outage |
| A stored value that a node cannot use | It logs an error and starts with its file's settings | Refusing to start: it could then never learn of the correction |

`--validate-config` has no data directory, so it rejects the options of components, such as `validate_password.length`; those stay unchecked. It accepts any `default_time_zone`.
