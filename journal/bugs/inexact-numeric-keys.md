# A number that its column cannot hold found a row, or hid another

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| The independent tester of the core | Beside a key with 30 fractional digits, a 38-digit key gave null, which was then cached | The keys of a join share one `DECIMAL` type, which clipped the long one | `KeyMatcher` passes NULL for a decimal that the column cannot hold |
| Code review | The key 16777217 found the `FLOAT` row 16777216 | `ValueNormalizer` rounded to the nearest float | Any number other than a float's exact or printed value stays a double, and matches nothing |

Rejecting such keys was no option: the manual promises that they find no row. Accepting only exact floats would reject the keys of JSON events.

**Tests.** `KeyConversionIT.findsARowBesideADecimalThatItsColumnCannotHold` and `doesNotRoundAFloatKey`. There is no cost.
