"""A snapshot omits rows of a table whose primary key has a prefix length.

Promises: S1 (the copy equals the shard) and S4. S7 and the manual refuse only five collations.

Trigger: no fault, no write and no resume. The key is `name(6)` under the default collation, and a
chunk ends between 'Straße' and 'Strasse 2', or between 'Straße 1' and 'Strasse 1'. Any expansion,
contraction or ignorable character within the prefix can do this. --control writes 'z' for 'ß'.

Failure: the snapshot completes without the second row. KeyScan sorts by whole values and continues
with `name > LAST`. In the first case MySQL scans the index from 'Straße', which is after the prefix
'Strass'. In the second case the whole values are equal, and only their prefixes differ.
"""

import sys

from lib.harness import Cluster, assert_no_violations, assert_true, run_check
from lib.streams import read_lines

LETTER = "z" if "--control" in sys.argv else "ß"
FIRST_CHUNK_ROW_COUNT = 16
NAME_PAIRS = [(f"Stra{LETTER}e", "Strasse 2"), (f"Stra{LETTER}e 1", "Strasse 1")]


def check_snapshots(cluster: Cluster) -> str:
    violations = []
    for table_index, pair in enumerate(NAME_PAIRS):
        table = f"bars.streets{table_index}"
        names = {*(f"A{index}" for index in range(FIRST_CHUNK_ROW_COUNT - 1)), *pair, "Weg"}
        values = ",".join(f"('{name}')" for name in names)
        cluster.run_sql(
            cluster.wait_for_nodes()[0],
            f"CREATE TABLE {table} (name VARCHAR(200), PRIMARY KEY (name(6)));"
            f"INSERT {table} VALUES {values}",
        )
        lines = read_lines(cluster, cluster.wait_for_copies()[0][1], f"table={table}&from=snapshot")
        assert_true("error" not in lines[-1], f"the snapshot failed with {lines[-1]}")
        if missing_names := names - {line["key"]["name"] for line in lines if line["op"] == "r"}:
            violations.append(f"the completed snapshot of {table} omitted {missing_names}")
    assert_no_violations(violations)
    return "the snapshots delivered all rows"


run_check(check_snapshots)
