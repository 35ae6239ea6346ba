# A gateway returned another row after the nodes' upgrade

**Found by** a review of the fixes, and reproduced by `gateway_keeps_old_nodes_answer.py` with nodes of 80b3936.

**How it showed.** DDL replaced a key, and an earlier token was read through a current gateway. After all nodes were upgraded, the gateway still returned another order for that token.

**Cause.** A gateway asks a node whether DDL has converted a key, with a read that has key columns and no keys, and caches the answer. A node of an earlier release accepts each such read.

**Fix.** That read needs the capability `KEY_CONVERSIONS`. Without it the client fails it at once, and the gateway forwards the whole read and caches nothing.
A retryable error was rejected, because each read would wait for its timeout until a node is upgraded. An expiry of the cache would only shorten the time of wrong answers.

**Test.** `NetworkClientTest.oldNodeDoesNotConfirmThatKeyColumnsAreUnconverted`.

**Cost.** Until the nodes are upgraded, a gateway forwards each read whose token precedes DDL. A JSON key of a wrong type that is forwarded to such a node gives `KEY_MISMATCH` instead of `INVALID_REQUEST`.
