# A Java client used only three of the listed gateways

**Found by** the independent tester of the clients: `clients/client_ignores_fourth_gateway.py`.

**Symptom.** With one of six gateways running, about half of the consumers received nothing.

**Cause.** A client drew three gateways at its start, to limit the connections, and only ever reconnected to those.

**Fix.** It still keeps three connections, but each new one goes to the next gateway that has none. A shard's nodes have no such spares, so their order is unchanged.

**Test.** `GatewayIT.findsTheOnlyRunningGatewayOfMany`.

**Gateways that run but are cut off from a shard.** Their connections stay open, so at first the consumer waited for them. Now a request or stream that all three have refused
closes a connection without streams or requests. Test: `NetworkClientTest.findsTheOnlyGatewayThatReachesTheShard`, on mock gateways.

**Cost.** While a shard is down, each of its clients with more than three gateways makes a handshake every 2 s.
