# Current tokens

## Problem

A service that handles an event of one shard had no token for another. Its workarounds were stale in 3% and 11% of the reads.

## Design

| Question | Rejected | Chosen |
| --- | --- | --- |
| The position | `primary_visible`, which trails the writer's acknowledgment | The end of the leader's committed log, once it has applied an entry of its term |
| A deposed leader | A lease, which depends on clocks and pauses | A peer reports the same term in an exchange that starts after the request |
| Many requests | The 10 ms linger of the groups' `LeadershipCheck` | One round at a time; requests that arrive during it share the next |
| The header | Bare tokens, from which only Java can read the shard | `SHARD=TOKEN` pairs, without snapshot cursors |
| A `DataSource` without a token | Any replica, which is stale whenever a caller forgets the header | The current token |
