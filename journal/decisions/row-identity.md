# Keys, cascades and tokens that identify the right rows

The log was right, but consumers got other rows: keys were positional, key text and JSON numbers were lossy, cascade events claimed more than InnoDB
did, and a token inside a snapshot resumed only the log. The options below were compared by reasoning, not timed. `ReadBackIT` checks the results.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| The released version closes a connection on any unknown frame | The id of `HELLO`, which it ignores, requests the server's capabilities | Probing with a new frame costs a reconnect |
| Positional keys | Names travel once, in `DEFINE_TABLE`, and the cache compares them once per batch of reads. `READ` frames are unchanged | Names in every frame. Checking only in the client cannot find an extended key |
| A former key has no index | Only a subset or superset of the primary key is searched, for at most 1 s | Any columns: every client could then scan any table by any value |
| An event's table or key is gone | `readRow(event)` returns the event's row, which is "this change or newer" | `null` makes a sink delete rows of a renamed table. An error alone makes a group skip them |
| Lossy key text | Private use escapes in key columns, made where rows are decoded, so every interface has them | Lone surrogates as escapes: many JSON parsers replace them. The lowest code as the canonical one: MySQL prefers the higher for hundreds of `cp932` characters, so ordinary names would be escaped |
| Large integers | Only values from 2^53 become strings | Quoting all `BIGINT`s breaks every program with small ids |
| Inexact cascades | The event loses its values. The internal change keeps them, so event indexes stay the same and snapshots still find moved rows | Dropping them in the resolver restarts a snapshot at each cascading update of a text key |
| A parent's values | Withheld per subscriber; gateways learn the parent from the frame header | A field in each event needs a second shared encoding for released clients |
| A token inside a snapshot | It contains its cursor | A flag that restarts the scan repeats rows of tables without a key, and a consumer that restarts often never finishes |

A wrong turn: `TableSchema` first threw `TidemarkException`, which made a package cycle. It now throws `KeyMismatchException`.
