# A Java client of release 0.1.0 builds an invalid token after a fork (no longer supported)

**How it shows.** It reads with an event's token from before a fork, and passes the result's token to another read, which fails with `INVALID_TOKEN`. Events' own tokens keep working.

**Cause.** That client joins the request's history with the result's position, which follows the fork. The pair equals the token of a write that the fork lost. Clients of 80b3936 and later get the result's history from the node.

**No server can fix it safely.** These options were judged from the code:

| Option | Why not |
| --- | --- |
| Accept such tokens from old clients | A lost write's token would silently return older data |
| Report the fork's position in the result | The second read could return an older state than the first |
| Refuse the first read | Plain read-backs, which work, would fail |
| Send old clients all events with the current history | Redelivered events would have other tokens, and those received before the fork would still fail |

**Outcome.** Clients from before e2265c8d are no longer supported, so the known issue and its expected-failure test were removed.
