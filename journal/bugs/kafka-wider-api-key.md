# The Kafka connector does not notice an API key with more tables

**Found by** a developer, from a [lead](leads.md).

**How it showed.** A connector without `tables` restarted with an API key that allows more tables. It ignored `added.tables.mode`, so their existing rows had no record.

**Cause.** An offset records the setting `tables`, which is empty in both runs. The server applies the key's tables.

**Fix.** The request `DESCRIBE_KEY` returns the key's tables, from nodes and gateways, and the offset records them. A hash of the key would have failed the connector at every rotation of a key.
An HTTP route would not reach a connector that uses only gateways, and requiring `tables` would have broken existing connectors.

**Test.** `AddedTablesIT.sendsRowsOfATableThatOnlyANewApiKeyAllows`.
