# Pacing by the link's delay

A replica's link is limited in packets, and the quorum shares it. Its round trip was 2 ms at 28,000 packets/s and 12 ms at 54,000.
[Flush pacing](flush-pacing.md) counted only CPU time. `docs/delivery.md` describes the controller that replaced it.
