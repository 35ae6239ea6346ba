# Debezium compatibility and failed shards in the Kafka connector

## Problem

The connector's format had never been compared with Debezium's output. `BIGINT UNSIGNED` 5 arrived as `"BQ=="`, which moves keys
between partitions at a cutover. Settings outside a deny list were ignored. One shard's permanent error stopped a whole task.

## The comparison

`DebeziumComparisonIT` runs Debezium 3.7.1 on a stock MySQL and our connector in one worker: 50 columns, four profiles of settings, seven
records each. With the new settings, its first run reported 216 mismatches of six kinds:

| Difference | Decision |
| --- | --- |
| `TIMESTAMP(2)` is `03.5Z` in Debezium's snapshot and `03.50Z` in its changes | Follow its changes. Copying both would give one row two keys |
| `JSON` has spaces in its snapshot and none in its changes | Keep MySQL's text; both parse alike |
| Signed `TINYINT` is `INT8`. We had wrongly assumed `INT16` | Keep `INT16`, which existing key schemas have |
| `ENUM` and `SET` schemas list their members | Not matched: `Column` has no members |
| `POINT` has `x` and `y` | Not matched: `Column` has no geometry subtype |
| `Geometry` has `extensions`, null in every sample | Not matched |

The test normalizes these six and the envelope's metadata, and the manual lists them.

## Options

None of the rejected options was built; the reasons are not measurements.

- **Defaults.** Debezium's defaults would change the keys of existing connectors. A format version in the offset would keep them, but an offset reset
  or a new connector name would then change keys silently. The defaults stay, and the cutover sets three settings.
- **Values that do not fit** (2^63 as `INT64`, a zero date in a required field) fail the shard. A substitute with a header would still reach sinks as a wrong value.
- **Truncates and the outbox router.** Skipping truncates by default, as Debezium does, leaves deleted rows in existing sinks. Renaming every truncate's schema
  changes the record name in a registry's subject. So only a connector that has the router gets the other name, which the router passes.
- **Settings.** A deny list misses misspellings and each new Debezium setting. An allow list must follow Connect's own settings instead, but fails visibly.
- **Reporting a failed shard.** Connect has no partly failed state. An error topic blocks the producer where topics are not created automatically, and Connect's
  plugin metrics need a recent worker. An MBean and a repeated log message work everywhere. After a conversion error the shard's batches are discarded
  instead of resubscribing, because a new subscription could move another shard's start at `latest`.
