# A shard that was added or restored during a rotation refused the old password

**Found by** the search for twins of [the replayed rotation](replayed-password-rotation.md).

**How it showed.** Between `passwords rotate` and `discard-old`, applications with the old password could not log in to that shard.

**Cause.** Its accounts are created from `secrets.yaml`, which has only the new passwords.

**Fix.** A primary asks each other shard's primary once for the old hash of the rotation that its own passwords identify (`OldPasswordCopier`). It adds the hash
in one statement, unless its account has been through any step of a rotation. `discard-old` records its step under the same lock, so a late answer revives nothing.

| Rejected option | Reason |
| --- | --- |
| The old password in `secrets.yaml` | Earlier releases refuse an unknown key. |
| Its hash in another file of the bundles | The file stays on the hosts after `discard-old`, and a later restore would revive the password. |
| Refuse both commands during a rotation | `discard-old` needs every shard, so a lost shard could never be restored. |

**Tests.** `AddedShardIT.shardAddedDuringARotationAcceptsTheOldPassword` and `shardRestoredDuringARotationAcceptsTheOldPassword`.

**Cost.** One request per other shard when a process first becomes primary, repeated each second until it is answered. As with service logins, the copy takes
seconds, and needs a shard that still has the password.

With `password_history`, MySQL refused that statement, as the tester of this fix found. It now also lifts the reuse policy of that one account, whose passwords are random.
