# A clone of the primary decided undecided keys

**Found by** a developer reading `CopyTrust`, and reproduced. Both replicas had a row that the primary lacked. One of them cloned the primary for another reason, and a repair
then deleted the row from the other without an operator. Only the file of overwritten rows still had it.

**Cause.** One replica that agrees with the primary decides a key, even if it agrees only because it is the primary's clone.

**Fix.** Once both replicas have undecided keys, their marks get the stored reason `UNDECIDED`, against which a second copy does not count. A clone also preserves data with that reason.
Remembering this on the primary would not survive its restart. A key that was undecided only because the other replica was down is still decided when that replica returns.

**Test.** `MarkPropagationIT.cloneOfThePrimaryDecidesNoUndecidedKey`.

**Cost.** Further differences in that table wait for the operator too. The reason is used only once all three nodes run this release.
