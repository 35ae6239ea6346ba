# Overload control

## Problem

On separate machines, `mixed` collapsed: read-backs took 40 s, commits 5 to 15 s, nodes refused 760,000 reads a second and decoded twice as many events as they delivered.
[The manual](../../docs/overload.md) describes the result.
