# Capturing the binlog and the catalog

## One connection library

The dump connection needs `caching_sha2_password` with its RSA exchange. Connector/J logs in, and `DumpClient` then
takes over its socket. The feed knows its one password, so it verifies the scramble directly and needs no RSA.

## Constant memory

A compressed transaction is a single binlog event of any size. So the capture and the feed never hold an event:
`EventStream` checks the CRC while bytes pass, the scanner looks at the first 16 KiB of each body, and chunks are cut
at arbitrary bytes. With 256 MiB heaps, a 300 MiB compressed event and a 1 GiB transaction pass without an election.

## When to read the catalog

Events must be a function of the log, so the catalog after a DDL statement must be logged before any transaction that
depends on it. The obvious rule, "after a DDL statement, acknowledge nothing else until the catalog is logged", has two deadlocks.

1. MySQL commits a group only when its last transaction is acknowledged, and it merges groups in the commit stage. The
   DDL statement may not become visible until a later transaction is acknowledged. The flag that requests an
   acknowledgment does not mark the end of a merged group.
2. An account statement that waits for its acknowledgment holds the privilege cache's lock. With a waiting `CREATE USER`,
   all ten `information_schema` views that were tried blocked, `INNODB_FOREIGN` included, because a view looks up its definer.
   `SHOW CREATE TABLE`, `INNODB_COLUMNS` and `INNODB_VIRTUAL` answered. A first run of this experiment showed no blocking at all,
   because its own statement timeout ended the `SLEEP` that was to let `CREATE USER` start.

The rule used instead: a DDL statement holds exclusive metadata locks until it is in `gtid_executed`, so a transaction
received before then cannot depend on it. Before each batch, the capture checks whether a pending DDL statement has become
visible, and only then reads the catalog. That removes the first deadlock.

| Option for the second deadlock | Verdict |
| --- | --- |
| Parse `SHOW CREATE TABLE` | It takes a metadata lock, so a waiting DDL statement blocks it instead |
| Log the catalog after the dependent transactions | Every reader of the log would have to look ahead |
| Time out and fail over | `ALTER TABLE` followed by `GRANT` under load is an ordinary migration script |
| `LOCK TABLES mysql.user READ` before acknowledging the DDL statement | Chosen: account statements open that table before they take the privilege lock |

The timeout remains for the case that several account statements already hold the table when the DDL statement arrives.
Account statements themselves need no catalog read.

## Statements that MySQL logs wrongly

Tests with unusual statements from an ordinary account found three cases that a plain copy of the binlog gets wrong.

- `CREATE TABLE ... SELECT` is logged as generated UTF-8 text, labelled with the client's character set. With a latin1 client,
  replicas got other `ENUM` labels. The feed corrects the label of the character set.
- That text has `?` for characters above U+FFFF. The information is lost, so the capture refuses the transaction.
- An event schedule with a user variable logs a `USER_VAR` event in row format too. `GTID_ONLY=1` requires `REQUIRE_ROW_FORMAT=1`,
  under which a replica rejects that event type, so the capture refused it until the applier stopped using `GTID_ONLY`
  (see [replica-apply-cost.md](replica-apply-cost.md)).
