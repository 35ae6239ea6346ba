"""E3: an empty `.prepared` file makes one copy omit the row events of an XA transaction.

Trigger: an XA transaction stays prepared until retention has copied it to POSITION.prepared.
One replica's file is truncated to 0 bytes. The transaction is then committed.

Failure: CheckpointFiles.isIntact accepts a file that ends before the prepare event, so that copy
delivers other events than its peers.

Control (--control): the file stays intact.
"""

import os
import sys

from cluster_control import ClusterControl
from lib.harness import Cluster, assert_true, run_check, wait_until

SETTINGS = {
    "consensus": {"segment_bytes": "64KiB", "retention_bytes": "1MiB", "tail_bytes": "64KiB"}
}


def check_events(cluster: Cluster) -> str:
    with ClusterControl(cluster, SETTINGS) as control:
        nodes = [control.nodes[name] for name in control.wait_for_shard()]

        def get_token() -> str:
            [[gtid_set]] = cluster.run_sql(nodes[0], "SELECT @@GLOBAL.gtid_executed")
            return cluster.request_with_retries(
                nodes[0], "/v1/wait", shard=0, gtid=gtid_set.decode()
            )["token"]

        with cluster.connect_mysql(nodes[0]) as connection:
            connection.execute_sql(
                """
                USE bars; CREATE TABLE orders (id INT PRIMARY KEY, status TEXT);
                XA START 'x'; INSERT INTO orders VALUES (0, 'paid'); XA END 'x'; XA PREPARE 'x'"""
            )
            for row_id in range(1, 40):
                connection.execute_sql(f"INSERT INTO orders VALUES ({row_id}, SPACE(40000))")
            directory = control.get_data_directory(nodes[1]["id"])
            [path] = wait_until(lambda: list(directory.glob("log/*.prepared")), "a .prepared file")
            if "--control" not in sys.argv:
                os.truncate(path, 0)
            start_token = get_token()
            connection.execute_sql("XA COMMIT 'x'")
            marker_id = cluster.write_marker(connection)
        results, token = [], get_token()
        for node in nodes:
            events, error = cluster.collect_events(node, start_token, marker_id)
            rows = cluster.request_with_retries(
                node, "/v1/read", token=token, table="bars.orders", keys=[{"id": 0}]
            )["rows"]
            results.append(([event["op"] for event in events], error, rows))
        print([control.get_status(node["id"]).get("detail") for node in nodes])
        assert_true(results[0] == results[1] == results[2], f"events, errors and rows: {results}")
    return "all copies deliver the same events and rows"


run_check(check_events)
