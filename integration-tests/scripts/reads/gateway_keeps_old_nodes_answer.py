"""B3, R12: after an upgrade, a gateway returns another row that only an old node had accepted.

Usage: gateway_keeps_old_nodes_answer.py OLD_CHECKOUT [--control]

Trigger: the gateway is upgraded first. DDL replaces a key, and an earlier token is read through
the gateway. Then all nodes are upgraded. With --control there is no read before that upgrade.

Failure: the nodes answer KEY_MISMATCH, and the gateway keeps returning the other order.
"""

import json
import subprocess
import sys
from pathlib import Path

from lib import harness
from lib.harness import Cluster, assert_true, run_check, wait_until

NEW_LAUNCHER = harness.LAUNCHER


def check_gateway(cluster: Cluster) -> str:
    harness.LAUNCHER = NEW_LAUNCHER
    address = f"127.0.0.1:{cluster.base_port + 45}"
    cluster.spawn_launcher("gateway", "--listen", address)
    config_path = cluster.temporary_directory / "consumer.json"
    config_path.touch(0o600)
    gateways = [{"address": address, "tls": False}]
    config_path.write_text(json.dumps({**cluster.credentials, "gateways": gateways}))

    def read_order(token: str) -> str:
        command = [NEW_LAUNCHER, "read", "--client-config", str(config_path), "--token", token]
        command += ["--table", "bars.orders", "--key", "2"]
        result = subprocess.run(command, capture_output=True, text=True)
        return result.stdout + result.stderr

    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, new_id INT NOT NULL, label TEXT);"
        "INSERT bars.orders VALUES (1, 2, 'settled'), (2, 3, 'unpaid')",
    )
    _, token = cluster.wait_for_copies()
    wait_until(lambda: "unpaid" in read_order(token), "the gateway's start")
    cluster.run_sql(primary, "ALTER TABLE bars.orders DROP id, CHANGE new_id id INT PRIMARY KEY")
    assert_true("settled" in read_order(cluster.wait_for_copies()[1]), "the new key is unreadable")
    if "--control" not in sys.argv:
        read_order(token)
    cluster.run_launcher("rolling-restart", "--timeout", "2m")
    output = read_order(token)
    assert_true("may have converted" in output, f"the unpaid order's read-back gave {output}")
    return "the gateway refused the earlier token"


harness.LAUNCHER = str(Path(sys.argv[1]) / NEW_LAUNCHER)
run_check(check_gateway)
