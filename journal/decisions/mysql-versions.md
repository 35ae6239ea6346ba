# Two MySQL series

## Problem

conda-forge's newest 8.4 is 8.4.2, which lost rows in 25 of 36 in-place rebuilds in earlier trials. 9.2.0 and 9.3.0 lost none, and 9.5.0 and 9.6.0
crash on multi-valued indexes. New data therefore gets 9.3.0. Changing only the constant would have upgraded every existing cluster
irreversibly at its next start, and a clone works only within one series.

## Where the series comes from

| Option | Result |
| --- | --- |
| A setting in `cluster.yaml` | Rejected. Existing files lack it, a restore or adoption would have to edit it on every machine, and it can disagree with the data. |
| `mysql_upgrade_history` or a file of our own | Rejected. A separate file can be missing from clones and from existing backups. |
| The server version in the first page of `mysql.ibd` | Chosen. Every data directory, clone and backup has it, and `MysqlUpgradeIT` checks that an upgrade rewrites it. |

A node without data takes the oldest series that a peer reports, or that of the log's last transaction if it is newer. The log alone is wrong
after the upgrade of an idle shard. The peers alone are wrong while one is left behind. Peers with empty data report nothing, or two replaced
nodes would agree on the default. A node that initialized before it heard from anyone initializes again.

## No older server behind a newer one

Restarting replicas first is not enough, because any node can win an election during the upgrade.

- Stopping an older replica when the peer status shows a newer primary is racy: the status arrives every 100 ms, and entries at once.
  Each GTID event names its server's version, so the feed stops exactly before the first newer transaction. The log format is unchanged.
- Always preferring the oldest node as primary would undo the last switchover of the upgrade. A node defers only while it is the only upgraded one.
- Upgrading a left-behind node automatically was rejected, because only an operator should start an irreversible change.

Wrong guess: that 9.3.0 would refuse the data of a killed 8.4.2, or a clone that 8.4.2 had not yet opened. It upgraded both.

## VECTOR

A new `ColumnType` would make released clients reject the schema. A VECTOR is therefore a BLOB whose precision is its dimension, which needs no
negotiation and no second encoding of shared event bytes. JSON has base64, like every binary value: arrays would have differed between old and new
gateways, and are several times larger. `Row.getVector` and the Kafka connector give floats.

## The applier of 9.3

9.3.0 silently raises `replica_parallel_workers=0` to 1. The node took that for a count fixed by the user and never started workers.

The coordinator that comes with it is a cost that remains. One run each of `bench --rate 1458 --consumers 3 --duration 15s` on a busy machine,
before and after the upgrade of one shard: both replicas' MySQL used 0.59 cores on 8.4.2 and 1.18 on 9.3.0, and all servers 5.2 and 5.4.
The options against it are in replica-apply-cost.md; none was tried again.

## Copying by default

`old_alter_table=ON` makes MySQL reject a change to a foreign key's column, which the first run of the tests on 8.4.2 showed. A writer can add
`ALGORITHM=INPLACE`. But one that unsets the variable, or writes to a primary of the previous release, would stop both appliers. Leaving the variable
off on replicas would lose rows there in every rebuild. `InPlaceRetry` instead applies exactly the rejected GTID without it.

## A vote can precede the voter's status

`MysqlUpgradeIT` once found the only upgraded node as primary, after it had restarted the older replica beside a dead primary. The nodes' logs were not kept.
A node votes once Raft has started, but reports its series and data only after its first role step, 1.2 s later in one log from a busy machine. A leader elected in between
saw no older candidate, and promoted itself. A status now says that its node is starting, and a leader that may be the only upgraded node waits while a peer
is starting or none has a current status. Reporting the series before Raft starts would not suffice, because statuses are polled every 100 ms.
