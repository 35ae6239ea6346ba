# The archive trusted one clock, one backup and one mount

An independent review of the [archive](../decisions/point-in-time-restore.md) found these by reading the code. Each has a test.

| Trigger | Effect | Fix |
| --- | --- | --- |
| A node's clock jumps ahead by more than the retention | It took a backup, and pruned all others but one, with their log | Pruning also keeps a count of backups, which no clock changes |
| That clock is corrected | Its backup stayed the newest. The nodes took backups without a pause, restores chose it, and it kept all later log | Backups are in log order. The schedule uses the one nearest in time, and one from the future expires by its position |
| The newest backup is damaged, or a slow clock dated it before the target | `restore --archive` failed, and had no way to name another backup | It tries the previous ones |
| `--until TIME` precedes an adoption | The restore succeeded with the data of the adoption | It is refused |
| MySQL is upgraded to a newer series | No restore reached the log's end until the next scheduled backup, and `archive_restorable` stayed 1 | A backup of an older series than the log's last transaction does not count |
| The file system of a `file://` archive is not mounted | The leader created the path on its own disk, and reported no lag | The directory must exist |
| Each node has a directory of its own there | A replica stored backups without a log, and reported them as restorable | A node takes a backup only where `owner` lists its log |

If only one node's clock stays ahead, its backups count too, so the count can cover as little as half of the retention.
