"""A snapshot omits a row under a prefix key with the default collation of big5 or euckr.

Promises: S1 (the copy equals the shard), and S7 (an inconsistent collation is refused).

Trigger: no fault, no concurrent write and no resume. The key is `(name(2), id)`, and a chunk ends
between the two names of a pair below. --control uses the binary collations of these character sets.

Failure: the snapshot completes without the second row. ORDER BY and `>` disagree under
these collations, which KeyScan.UNSORTABLE_COLLATIONS lacks.
"""

import sys
from string import ascii_lowercase

from lib.harness import Cluster, assert_no_violations, assert_true, run_check
from lib.streams import read_lines

NAMES_BY_COLLATION = {
    "big5_chinese_ci": ("日", "中"),
    "euckr_korean_ci": ("갴", "갷"),
}
FIRST_CHUNK_ROW_COUNT = 16


def check_snapshots(cluster: Cluster) -> str:
    violations = []
    for collation, pair in NAMES_BY_COLLATION.items():
        if "--control" in sys.argv:
            collation = collation.split("_")[0] + "_bin"
        table = f"bars.{collation}"
        names = [*ascii_lowercase[:FIRST_CHUNK_ROW_COUNT - 1], *pair]
        values = ",".join(f"('{name}', {index})" for index, name in enumerate(names))
        cluster.run_sql(
            cluster.wait_for_nodes()[0],
            f"CREATE TABLE {table} (name TEXT COLLATE {collation}, id INT,"
            f" PRIMARY KEY (name(2), id)); INSERT {table} VALUES {values}",
        )
        lines = read_lines(cluster, cluster.wait_for_copies()[0][1], f"table={table}&from=snapshot")
        if error := lines[-1].get("error"):
            assert_true(error["code"] == "INVALID_REQUEST", f"the snapshot failed with {error}")
            continue
        delivered_names = {line["key"]["name"] for line in lines if line["op"] in ("r", "c")}
        if missing_names := set(names) - delivered_names:
            violations.append(f"the completed snapshot of {table} omitted {missing_names}")
    assert_no_violations(violations)
    return "no snapshot completed without all rows"


run_check(check_snapshots)
