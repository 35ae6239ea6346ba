# A failing delete of a text key stopped the inserts of other keys

**Found by** the independent tester of the clients.

**How it showed.** A handler kept failing for the delete of `müller`. None of the ten later inserts of `order-1` to `order-10` was handled, beside eight idle threads.

**Cause.** An insert waits for the deletes of keys that a collation may equate with its own. The client does not know the collation, and told keys apart only by the digits of ASCII text.

**Fix.** Keys are also told apart by the consonants and ideographs that none of MySQL's collations ignores or equates with another, in Latin, Greek, Cyrillic, Hebrew, Arabic and CJK text.
The set was found by grouping strings under every collation of 9.3.0, and is smaller than expected: `macce_general_ci` equates `m` and `n`, Lithuanian collations `c` and `ch`,
and Hungarian ones `ssz` and `szsz`. Two 8-bit collations equate accented consonants with vowels, so keys with those letters still conflict with all keys.

That left keys such as `bar` and `beer` waiting for each other. A node now tells the client whether a key has only the common collations that `Collation` reproduces,
and the client then compares printable ASCII exactly. The hint is outside the schema's bytes, which catalogs store and earlier clients parse. A change of collation
therefore keeps the fingerprint, so the node repeats the schema when the hint changes, and omits the hint for a frame that mixes both.

**Still open.** Similar keys outside ASCII (`bär`, `beer`), or under a language's own collation, still wait for each other's deletes. That is a delay, and never a wrong order.
An exact answer needs the collation's weights in each event, which changes the shared event encoding. Case folding in the client would reorder keys that some collation equates.
Reading the deleted key back was rejected too: the read shows a later state, in which an equal key may be gone again.

**Keys under a prefix length** need no order. `abcX` and `abcY` under `PRIMARY KEY (id(3))` cannot exist together, but events and `WHERE` use whole values, so a late delete of one never removes the other.

**Tests.** `CollationGroupTest`, whose `insertDoesNotWaitForTheDeleteOfASimilarNonAsciiKey` is expected to fail,
`ConsumerGroupIT.blockedDeleteDoesNotDelayASimilarKeyUnderACommonCollation`, and `CollationGroupIT`, which checks the set against the server's collations.

**Cost.** One Unicode normalization per text key of an insert, delete or snapshot row. It was not measured. The wire protocol gains the capability `KEY_COLLATIONS`.
