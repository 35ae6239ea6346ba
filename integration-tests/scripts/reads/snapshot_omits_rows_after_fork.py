"""A snapshot that resumes after a fork omits rows that the fork did not lose.

Promises: S1 and S4, and E5 (tokens up to a fork stay valid, and subscriptions continue).

Trigger: a replica scans a chunk while it has received an UPDATE and not applied it; a row lock of
under a second widens that window here. The consumer stops before the UPDATE's events. The shard
then loses two disks and rebuilds from a copy that lacks the UPDATE, and the consumer resumes from
its last token, which precedes the fork. With --control that copy has the UPDATE.

Failure: the snapshot ends without an error, and the consumer never receives the rows that the lost
UPDATE had changed, although they exist. ChunkReconciler drops such rows because a later event
carries them. The cursor records that in ScanState.minEndPosition, but SnapshotService.openSnapshot
does not compare it with the fork's position.
"""

import sys
import time

from lib.harness import Cluster, assert_true, run_check
from lib.streams import JsonObject, read_lines

IS_CONTROL = "--control" in sys.argv
ROW_COUNT = 1000


def is_row(line: JsonObject) -> bool:
    return bool(line["op"] == "r")


def check_snapshot(cluster: Cluster) -> str:
    primary, replica, survivor = cluster.wait_for_nodes()
    values = ",".join(f"({row_id}, 'NEW')" for row_id in range(ROW_COUNT))
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, status VARCHAR(10));"
        f"INSERT bars.orders VALUES {values}",
    )
    cluster.wait_for_copies()
    lines = read_lines(cluster, replica, "table=bars.orders&from=snapshot", is_row)
    if not IS_CONTROL:
        cluster.kill_node(survivor)
    with cluster.connect_mysql(replica) as reader:
        reader.execute_sql("BEGIN; SELECT * FROM bars.orders WHERE id = 5 FOR SHARE")
        cluster.run_sql(primary, "UPDATE bars.orders SET status = 'PAID' WHERE id IN (5, 6, 7)")
        time.sleep(0.2)
        query = f"table=bars.orders&from={lines[-1]['token']}"
        lines += read_lines(cluster, replica, query, lambda line: line.get("key") == {"id": 10})
    print("before the fork:", [(line["op"], line.get("key")) for line in lines])
    if IS_CONTROL:
        cluster.wait_for_copies()
        cluster.kill_node(survivor)
    cluster.destroy_nodes(primary, replica)
    cluster.run_command("start")
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        for _ in range(5):
            cluster.write_marker(connection)
    nodes, _ = cluster.wait_for_copies()
    lines += read_lines(cluster, nodes[1], f"table=bars.orders&from={lines[-1]['token']}")
    if error := lines[-1].get("error"):
        assert_true(error["code"] == "INVALID_TOKEN" and not IS_CONTROL, f"resume gave {error}")
        return "the resume was refused with INVALID_TOKEN"
    expected_ids = {int(row[0]) for row in cluster.run_sql(primary, "SELECT id FROM bars.orders")}
    missing_ids = expected_ids - {line["key"]["id"] for line in lines if line.get("key")}
    assert_true(not missing_ids, f"the completed snapshot omitted the rows {sorted(missing_ids)}")
    return f"the snapshot delivered all {len(expected_ids)} rows"


run_check(check_snapshot)
