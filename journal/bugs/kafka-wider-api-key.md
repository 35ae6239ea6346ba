# The Kafka connector does not notice an API key with more tables (open)

**Found by** a developer, from a [lead](leads.md).

**How it showed.** A connector without `tables` restarted with an API key that allows more tables. It ignored `added.tables.mode`, so their existing rows had no record.

**Cause.** An offset records the setting `tables`, which is empty in both runs. The server applies the key's tables.

**Attempt.** Three designs were examined, and none was implemented:

- Storing the key's tables in the offset is the right fix, but the client has no request that returns them. That needs a protocol change in nodes and gateways.
- Storing a hash of the key would fail the connector, or repeat its snapshot, at every rotation of a key.
- Requiring `tables` would break existing connectors.

**Test.** `AddedTablesIT.sendsRowsOfATableThatOnlyANewApiKeyAllows`, which is expected to fail.
