# Commands that write bundles failed on a UTF-16 file

**Found by** a trial of the configuration files as editors save them. 98 other variants of `cluster.yaml`, `secrets.yaml`, `ca.pem`, `client.json` and the host
list gave the same result or an error with the file's name.

**How it showed.** `check-config` accepted a `cluster.yaml` in UTF-16, and `certificates renew` failed with "Input length = 1".

**Cause and fix.** `ClusterDirectory` copied the files as UTF-8. It now reads them with `TextFiles`, as their parsers do.

**Test.** `AddedShardIT.addsShardToBundles`.

**Cost.** None.
