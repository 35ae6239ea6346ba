# Other tables' delay behind a bulk transaction

## Problem

With 300 consumers, `bulk-transactions` had a slowest commit of 506 ms, and a slowest read-back of other tables of 1,114 ms. The target is 100 ms above the commit.
It is not met. These runs narrow the cause down; the load average was 35 to 80 on 32 cores, so they are rough.

## Experiments

Each pair is the slowest commit and the slowest read-back of other tables, in ms. The rows with 300 consumers alternated.

| Rows, tx/s | Consumers | Runs |
| --- | --- | --- |
| 50,000, 150 | 300 | 185 and 279; 189 and 356; 200 and 432 |
| 50,000, 150 | 300, the job's 30 subscribers on separate threads of the load generator | 189 and 295; 153 and 181; 218 and 395 |
| 200,000, 600 | 300 | 664 and 1,106 |
| 200,000, 600 | 300, separate threads | 1,036 and 2,179; 758 and 1,180 |
| 200,000, 600 | 3, without a subscriber of the job's table | 729 and 729; 713 and 700 |

I guessed that the delay was the load generator's, where the job's subscribers share I/O threads with the other consumers. Separate threads did not remove it at
200,000 rows, and the subscribers mostly finished later, so that change was dropped.

With three consumers there is no delay beyond the commits'. Replicating the transaction, its placeholder and the event gate therefore add none.

## Remaining candidates

- The transactions that queued during the pause are released together, and 270 consumers read each back. That backlog drains only with spare capacity.
- At the same moment, 30 subscribers start to receive and read back 200,000 rows each on the same server I/O threads. A live round yields to the sockets after
  every 8 writes (`EventRounds`), and each such subscriber can then send a frame of 256 KiB and have all its reads answered. Live rounds have no priority.

A replica's profile showed no dominant method, and its I/O threads were not saturated on average. A run with 270 consumers and no subscriber of the job's table would
separate the two candidates.
