# One key replacement refuses reads at every later swap (open)

**Found by** an independent tester of the fixes (`read_refused_after_every_later_swap.py`).

**How it showed.** A job fills a staging table and swaps it with the live one. After DDL had replaced the key of both once, each later swap gave `KEY_MISMATCH` for unchanged rows.

**Cause.** It came with the conversions that follow renames: `TableMoveTracker.findInheritedConversions` also lists what the previous swap inherited.

**No fix was tried,** and only the script shows it. Undoing that change would bring back wrong rows.
