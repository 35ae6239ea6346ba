# Checking every answer

## Problem

A benchmark that accepts "the version is at least the event's" passes a cache that returns a wrong column, a row that never existed, or `null` for a row that was deleted only later. A complete history catches those, but 21 million read-backs a second cannot be recorded.

## Options

| Option | Cost | Chosen |
| --- | --- | --- |
| Record everything and check afterwards | Two JSON records of about 250 B per read-back: 10 GB/s at the target | For fault tests and `verify` |
| The last version of every key in every consumer | 300 consumers times 200,000 keys per shard, and a cache miss per event | No |
| Keep only the events of keys with an undecided read, and compare bytes | One map insertion and removal per event | For `bench` |

Only the chosen two were built. In `bench`, an answer that matches no received event waits until the stream reaches the response's token. One consumer per shard keeps per-key state and the others compare a hash with it. Writers and consumers exchange nothing during the run: a transaction is a function of its id, and outcomes are bit sets that are compared at the end.

## What the first tests missed

- The Java client drops duplicates by token and avoids faulty nodes, so it would hide a reused token or a wrong answer from a deposed primary. Fault tests therefore also stream and read from every node over HTTP.
- The first test of the read gate still passed with the gate removed: the row was not cached, so the read timed out on the paused MySQL, which is retryable too. It now caches the row's absence first.

## A failure of the test itself

The first pass over all 88 faults found no wrong answer, but two of five clusters broke the 5 s limit on another shard's delay (358 and 176 records). The reported examples were all from the run's first seconds, on a heavily overloaded machine. The lag had started before the first fault, and some writer threads returned 3 s after their events had been delivered, which points to the cold test JVM. Faults now start only after every observer has caught up. The limit, the workload and the seeds stayed the same.
