# Batched cache reads

## Problem

A saturated listener thread answered 1.2 to 1.7 times as many cached reads as Valkey, and the target is twice as many.
Among 100,000 rows, two dependent cache misses per lookup took 45% of the time. Single-key reads also had a path of their own beside the general one.

## Design

Consecutive READ frames with the same history, shard and table, up to 2 KiB, form a batch. It is copied once into a per-thread array and decoded in place.
The role, token and permission checks, the table lookup, the lock stamp and the hit counter cost once per batch. The position, the limits and
congestion are checked per read, so each read still hits, waits or fails by itself. The lookup follows the arrival of every frame in it.

The lookup runs in stages over all keys: hash, load the buckets, load the records, compare the keys. Java has no prefetch instruction, so the
two middle stages are plain loads whose sum is stored. They affect no result. Reads of one key and of several, and those over HTTP, use the same lookup.
