# Session defaults in `mysql_options` broke the node's own SQL

**Found by** the independent tester of the operator's tools.

| Option | How it showed | Cause |
| --- | --- | --- |
| `autocommit: 0` | Every promotion failed | The statement that allows writes ran inside a transaction |
| `max_join_size: 1000` | A new shard never started | MySQL refused the catalog's query |
| `NO_BACKSLASH_ESCAPES` | `accounts create` and `passwords rotate` got syntax errors | The driver sent a parameter as a hexadecimal literal |
| `terminology_use_previous` | Scheduled events stayed disabled after a switchover | Their status had its former name. So would the applier's threads in the search for its blockers |
| `group_concat_max_len: 16` | `adopt` did not revoke all reserved privileges | MySQL truncated their list |

**Fix.** `MysqlEndpoint` overrides them for each of its connections, as it does [`completion_type`](chained-transaction-keeps-read-view.md).
The only query with `GROUP_CONCAT` sets its own limit.

**Tests.** `SessionDefaultsIT` and `ReservedPrivilegesIT`.
