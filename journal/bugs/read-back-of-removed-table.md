# A read-back returned the event's own row, and groups skipped events

**Found by** the review of the manual's exceptions. After DDL had removed an event's table or key, `readRow(event)` and Python's `read_rows` returned
the event's image. That can be a state in the middle of a transaction, or older than an earlier answer. With keys-only events, a group skipped the event.

**Cause.** Both were deliberate, so that a consumer would not stop at a dropped table.

**Fix.** A group treats the failed read-back of a keys-only event like any failure of its handler. Following a renamed table was rejected, because it cannot cover a
dropped one, or an API key without the new name.

**Undone.** Letting `readRow(event)` throw for full events too stopped the consumer of `GroupFaultIT` for good at a replaced primary key. The event's own row is that
write, which the requirements allow, so it is returned as before. It can still be older than an earlier answer.

**Tests.** `ReadBackIT.reportsARemovedTableOrKey` and `groupSkipsNoEventOfARenamedTable`.

**Cost.** A keys-only consumer that lags behind such DDL stops, unless it catches the error or has a dead-letter handler.
