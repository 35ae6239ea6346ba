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
