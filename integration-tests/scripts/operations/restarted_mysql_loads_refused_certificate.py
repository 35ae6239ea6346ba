"""T13, W5: a restarted MySQL server loads the certificate file that its node has refused.

Trigger: a replica gets a certificate file whose key does not match. Its node refuses the file
and keeps the previous certificate, as documented. Then mysqld alone is killed.

Failure: the node restarts MySQL without TLS, reports itself healthy, and can become primary.
Clients that require TLS, such as JdbcClient off loopback, and cloning peers cannot connect.

With --control, the new certificate is valid.
"""

import re
import signal
import sys

from lib.harness import Cluster, CheckFailure, run_check, signal_processes, wait_until

KEY_PATTERN = re.compile(r"-----BEGIN PRIVATE KEY-----.*", re.DOTALL)


def check_mysql_restart(cluster: Cluster) -> str:
    primary, replica, _ = cluster.wait_for_nodes()
    if "--control" in sys.argv:
        cluster.run_launcher("certificates", "renew")
    else:
        identity_file = cluster.directory / f"credentials/nodes/{replica['id']}.pem"
        [other_key] = KEY_PATTERN.findall(identity_file.with_stem(primary["id"]).read_text())
        identity_file.write_text(KEY_PATTERN.sub(other_key, identity_file.read_text()))
    cluster.run_sql(replica, "DO SLEEP(3)")  # The node checks the file every second.
    cluster.run_sql(replica, "DO 1")
    signal_processes([replica["mysql_pid"]], signal.SIGKILL)
    wait_until(
        lambda: replica["mysql_pid"] not in [node["mysql_pid"] for node in cluster.get_nodes()],
        "the restart of MySQL",
    )
    cluster.wait_for_nodes()
    cluster.run_launcher("switchover", "--shard", 0, "--to", replica["id"])
    try:
        cluster.run_sql(replica, "DO 1")
    except (OSError, RuntimeError) as error:
        exit_status = cluster.spawn_launcher("sql", "SELECT 1").wait()
        raise CheckFailure(
            f"{replica['id']} is the primary, but {error}; `sql` exited with {exit_status}"
        ) from None
    return "the restarted MySQL server accepts TLS connections"


run_check(check_mysql_restart)
