"""E3: a corrupt `.prepared` file makes one copy deliver other events under the same token.

Trigger: an XA transaction stays prepared until retention has copied it to POSITION.prepared.
One bit of that file flips on one replica. The transaction is then committed.

Failure: that replica delivers a `cascade` event without values, and the other copies deliver
the `c` event. A consumer of the replica never receives the row.

Control (--control): the file stays intact. With --empty, it is truncated instead.
"""

import sys

from cluster_control import ClusterControl
from lib.harness import Cluster, assert_true, run_check, wait_until


def check_events(cluster: Cluster) -> str:
    settings = {
        "consensus": {"segment_bytes": "64KiB", "retention_bytes": "1MiB", "tail_bytes": "64KiB"}
    }
    with ClusterControl(cluster, settings) as control:
        nodes = [control.nodes[name] for name in control.wait_for_shard()]
        with cluster.connect_mysql(nodes[0]) as connection:
            connection.execute_sql(
                """
                USE bars; CREATE TABLE orders (id INT PRIMARY KEY, status TEXT);
                XA START 'x'; INSERT INTO orders VALUES (0, 'unpaid');
                XA END 'x'; XA PREPARE 'x'"""
            )
            for row_id in range(1, 40):
                connection.execute_sql(f"INSERT INTO orders VALUES ({row_id}, REPEAT('x', 40000))")
            directory = control.get_data_directory(nodes[1]["id"])
            [path] = wait_until(lambda: list(directory.glob("log/*.prepared")), "a .prepared file")
            if "--empty" in sys.argv:
                path.write_bytes(b"")
            elif "--control" not in sys.argv:
                path.write_bytes(path.read_bytes().replace(b"unpaid", b"unpaie"))
            [[gtid_set]] = connection.execute_sql("SELECT @@GLOBAL.gtid_executed")
            token = cluster.request_with_retries(
                nodes[0], "/v1/wait", shard=0, gtid=gtid_set.decode()
            )["token"]
            connection.execute_sql("XA COMMIT 'x'")
            marker_id = cluster.write_marker(connection)
        streams = []
        for node in nodes:
            events, error = cluster.collect_events(node, token, marker_id, timeout_s=60)
            streams.append(([(event["op"], event.get("after")) for event in events], error))
        assert_true(streams[0] == streams[1] == streams[2], f"the copies deliver {streams}")
    return "all copies deliver the same events"


run_check(check_events)
