# The recovery rule needs two rounds of reports

## Problem

A node with an old or empty disk has forgotten votes and acknowledgments that its peers still count.
The starting design had it wait for one report from each peer, and then support no candidate behind
the better report. Reasoning about JRaft's commit rule gave two counterexamples. Neither was observed
in a run; `RecoveryRuleTest` has a case for each.

**One round loses a write.** R acknowledges entry e and loses its disk. F reports to R, without e.
F then stores e, and the leader commits it with the acknowledgments of R and F, before its own fsync.
The leader crashes, restarts without e and reports that. R now supports the leader, which overwrites e.

**A fixed requirement can block forever.** A report includes unsynced entries. If the reporter then
reboots and loses them, no log is as good as the report. The recovering node supports nobody, and if
its own log is the best one, the rebooted node supports nobody else.

## Options

| Option | Verdict |
| --- | --- |
| The leader commits only after its own fsync | Closes the first hole, but puts the leader's disk into every commit, where now the fastest two of three count. |
| Use each peer's lowest report | Fixes the second and keeps the first. |
| Take the best report of two consecutive rounds, and keep the lowest such result | Chosen. If the leader's first report lacks e, it has stopped counting acknowledgments, so F's second report has all that it committed. It costs one more poll of 100 ms. |

## The marker

The marker is compared by containment, not by order: the disk must hold that very entry. An old disk
can end in an uncommitted entry of a higher term than the committed entries that replaced it.

With the marker, the store need not tell a torn write from corruption. It keeps the intact prefix,
and the marker says whether anything promised is missing.

## Forced recovery

Going on with whoever has answered would ignore a live peer that is a few milliseconds slower. A
forced round therefore ends only after some peer has answered ten times in it.
