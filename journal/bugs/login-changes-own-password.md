# A login could change its own password

**Found by** the independent tester of the clients (`application_account_changes_own_password.py`).

**How it showed.** After `ALTER USER USER() IDENTIFIED BY` in one session, every copy refused the password of `client.json`.

**Cause.** MySQL requires no privilege for that statement.

**Fix.** The application's and the services' logins have `PASSWORD REQUIRE CURRENT`, so a statement without the current password is refused. The login cannot
remove that policy, or set a hash.

**Open.** With `REPLACE` and the current password, the statement succeeds on 8.4.2 and 9.3.0. Expected failure: `AccountsIT.loginCannotReplaceItsPassword`.

| Rejected option | Reason |
| --- | --- |
| `password_require_current` for the server | Adopted accounts that rotate their own passwords would be refused. |
| The primary resets the password from `secrets.yaml` | Nodes do not restart after `rotate --application-only`, and would undo it. |
| The capture refuses the statement | Any login could then cause a failover. |

**Test.** `AccountsIT.sessionCannotChangeItsPassword`.

**Cost.** None. An existing `tidemark_app` gets the policy at its next rotation, and a service's login when it is created again.
