# A Java client used only three of the listed gateways

**Found by** the independent tester of the clients: `clients/client_ignores_fourth_gateway.py`.

**Symptom.** With one of six gateways running, about half of the consumers received nothing.

**Cause.** A client drew three gateways at its start, to limit the connections, and only ever reconnected to those.

**Fix.** It still keeps three connections, but each new one goes to the next gateway that has none. A shard's nodes have no such spares, so their order is unchanged.

**Test.** `GatewayIT.findsTheOnlyRunningGatewayOfMany`.

**Limit.** A connection that stays open is not replaced. If all three gateways run and are cut off from a shard, its consumer waits for one of them.
