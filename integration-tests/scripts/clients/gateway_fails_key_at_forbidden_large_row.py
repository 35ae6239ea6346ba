"""On a gateway, an oversized row ends the subscription of a key that may not read its table.

Promises: Y5 and L4 (subscriptions to other tables continue), and Y1.

Trigger: no fault. A key for only bars.markers subscribes through a gateway without naming tables,
which is the default. It resumes from before the gateway's memory, as after a gateway's restart, and
another table has received a row above a third of the gateway's heap. --control names the table.

Failure: the subscription fails with REQUEST_TOO_LARGE, also at each resume. Relays.openReader
passes the empty table list upstream with the admin key, and so requests all tables.
"""

import json
import os
import subprocess
import sys

from lib.harness import Cluster, assert_true, run_check

TABLE_OPTIONS = ["--table", "bars.markers"] if "--control" in sys.argv else []


def check_subscription(cluster: Cluster) -> str:
    nodes, token = cluster.wait_for_copies()
    cluster.run_sql(
        nodes[0],
        "CREATE TABLE bars.scans (id INT PRIMARY KEY, image LONGBLOB);"
        "INSERT bars.markers VALUES (1); INSERT bars.scans VALUES (1, REPEAT('x', 50 << 20));"
        "INSERT bars.markers VALUES (2)",
    )
    config_file = cluster.temporary_directory / "dispatch.json"
    cluster.run_launcher(
        "keys", "create", "dispatch", "--table", "bars.markers", "--output", config_file
    )
    address = f"127.0.0.1:{cluster.base_port + 30}"
    config = json.loads(config_file.read_text())
    config_file.write_text(json.dumps({**config, "gateways": [{"address": address, "tls": False}]}))
    os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-Xmx128m"
    cluster.spawn_launcher("gateway", "--listen", address)
    options = ["--client-config", config_file, "--from", token, *TABLE_OPTIONS]
    consumer = cluster.spawn_launcher("tail", *options, stdout=subprocess.PIPE)
    assert_true(consumer.stdout.readline(), "the subscription did not start")
    line = consumer.stdout.readline()
    assert_true(line, "the subscription ended at the row of bars.scans")
    return f"the subscription continued with {json.loads(line)['key']}"


run_check(check_subscription)
