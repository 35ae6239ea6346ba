# Containing failures of tasks, shards and connections

The options in this entry were compared by reasoning unless a figure is given.

## Loops and timers

The JDK's and Netty's schedulers store a timer's exception in a future that nobody reads, and cancel a periodic timer. One exception in
`EventRounds` also left its "scheduled" flag set, so that thread sent no more live events.

- Ending the process at any failure is simplest, but one request that triggers a bug would then end all three nodes in turn.
- A `try` in each timer is what the code had in some places, and it was forgotten in others.
- Chosen: the schedulers guard their tasks, an ArchUnit rule forbids other schedulers and threads, and a loop over connections closes only the failed one.
  A dedicated thread owns state that nobody else can repair, so its failure ends the process.

The watermarks' listeners are deliberately unguarded. They invalidate the row cache, so continuing after their failure could serve a stale row.

## One shard's permanent error

A subscription that only logged the error would lose a shard silently in a program without a logger, and in every program that catches
`POSITION_EXPIRED` to rebuild. It therefore throws once and stays open. A group has no call to throw from, so it logs, lists and retries.

The first version retried every error. After a fork, the group's stored offset is rewound together with the lost write, so the retry would succeed
and hide that the handler had seen that write. `INVALID_TOKEN` now waits for a reset.

A Kafka Connect task still fails as a whole, because its status is the only signal that Connect shows.

## File descriptors

Lower connection limits would not suffice: the binary listener holds a socket until it has rejected it, and HTTP forwarding opens sockets per API key.
Counting `/proc/self/fd` at each accept costs time in proportion to the connections. The kernel assigns the lowest free number, so comparing a new socket's number
with a threshold is exact and free. With a limit of 1,024, 1,024 consumers and 512 idle HTTP connections per node, a shard failed over and committed.

## A frozen replica

A socket timeout would also end slow queries, and the node's pings miss a frozen `mysqld`. The client pings MySQL itself every 0.3 s with a timeout of 1.3 s.
Queries failed 1,363 and 1,514 ms after SIGSTOP, on a busy machine.

## Sessions that block the applier

`sys.schema_table_lock_waits` pairs a waiter with every holder on the table, including compatible ones, so the node applies MySQL's compatibility matrix to
`metadata_locks` itself, and reads `data_lock_waits` for rows. That needs the metadata lock instrument, without timing. Its cost was not measured.

## HAProxy

A check's connect timeout is its interval, 200 ms, and includes the TLS handshake. Stopping a TLS mock of the health endpoint for 0.7 s closed the proxied
connection in 3 of 8 tries with `fall 2`, and in none of 8 with `fall 3`. `inter 1s` would also work, but would delay leaving a frozen primary by about 2 s more.

HAProxy's run-time resolver ignores `/etc/hosts` and search domains, and disables a server whose name DNS lacks. So each named node has a second,
`backup` server line that is resolved once by libc.

## The SQL cases beside other writers

`benchmarks/sql-cases.sh 3 1`, without `auto_increment_from_local_counter`, on MySQL 9.3.0 and a shared 32-core machine with a load average near 100, so the latencies are rough:

| | Commits/s | p50, ms | p99, ms | One round of the cases, s |
| --- | --- | --- | --- | --- |
| One plain server | 1,457, 1,458, 1,457 | 5, 5, 13 | 112, 192, 224 | 10, 11, 16 |
| Tidemark | 1,457, 1,457, 1,457 | 11, 755, 22 | 606, 1,734, 1,098 | 15, 28, 23 |

The term never changed and no other connection closed. Open-loop writers catch up after a stall, so the equal rates hide stalls that are five to nine times
as long. Their cause was not traced; the 40 MB transactions of `in_place_rebuild_loses_rows` are the first suspect.
