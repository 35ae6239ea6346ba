"""A snapshot omits a row of a table that is partitioned by a CHAR key.

Promises: S1 (the copy equals the shard) and S4.

Trigger: no fault and no concurrent write. The key is CHAR(20) under the default collation, with
PARTITION BY KEY. MySQL assigns 'Jose' and 'José' to different partitions, and so stores both,
although they compare as equal. CHECK TABLE passes. A chunk ends, or a snapshot resumes, between the
two rows. --control writes 'Josá' for 'José'.

Failure: the snapshot completes without the second row. KeyScan.formatRanges continues with
`name > LAST`, which assumes that no other row has an equal key.
"""

import sys

from lib.harness import Cluster, assert_no_violations, assert_true, run_check
from lib.streams import JsonObject, read_lines

NAME_PAIR = ("Jose", "Josá" if "--control" in sys.argv else "José")
FIRST_CHUNK_ROW_COUNT = 16


def read_rows(cluster: Cluster, node: JsonObject, table: str, start: str) -> list[JsonObject]:
    lines = read_lines(cluster, node, f"table={table}&from={start}")
    assert_true("error" not in lines[-1], f"the snapshot failed with {lines[-1]}")
    return [line for line in lines if line["op"] in ("r", "c")]


def check_snapshots(cluster: Cluster) -> str:
    violations = []
    for is_resumed in (False, True):
        table = "bars.resumed" if is_resumed else "bars.uninterrupted"
        preceding_count = 0 if is_resumed else FIRST_CHUNK_ROW_COUNT - 1
        names = {*(f"A{index}" for index in range(preceding_count)), *NAME_PAIR, "Maria"}
        values = ",".join(f"('{name}')" for name in names)
        [check_result] = cluster.run_sql(
            cluster.wait_for_nodes()[0],
            f"CREATE TABLE {table} (name CHAR(20) PRIMARY KEY) PARTITION BY KEY () PARTITIONS 4;"
            f"INSERT {table} VALUES {values}; CHECK TABLE {table}",
        )
        assert_true(check_result[-1] == b"OK", f"CHECK TABLE returned {check_result}")
        replica = cluster.wait_for_copies()[0][1]
        rows = read_rows(cluster, replica, table, "snapshot")
        if is_resumed:
            rows[1:] = read_rows(cluster, replica, table, rows[0]["token"])
        if missing_names := names - {row["key"]["name"] for row in rows}:
            violations.append(f"the completed snapshot of {table} omitted {missing_names}")
    assert_no_violations(violations)
    return "the snapshots delivered all rows"


run_check(check_snapshots)
