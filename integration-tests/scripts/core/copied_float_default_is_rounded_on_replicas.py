"""B1, Q8: CREATE TABLE ... SELECT gives replicas a rounded FLOAT default, and `check` passes.

Trigger: the statement defines a FLOAT column whose default has seven digits. There is no fault.

Failure: CreateTableReader.readStatement takes SHOW CREATE TABLE for exact, but it prints six
digits, as does information_schema. After a switchover, inserts store the rounded value.

Control (--control): an ordinary CREATE TABLE defines the column.
"""

import sys

from lib.harness import Cluster, assert_true, run_check


def check_default(cluster: Cluster) -> str:
    selection = "" if "--control" in sys.argv else "SELECT id FROM bars.markers"
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        f"CREATE TABLE bars.limits (id INT PRIMARY KEY, amount FLOAT DEFAULT 9999.999) {selection}",
    )
    exit_status = cluster.spawn_launcher("check").wait()
    cluster.run_launcher("switchover", "--shard", 0)
    [[amount]] = cluster.run_sql(
        cluster.wait_for_primary(30),
        "INSERT INTO bars.limits (id) VALUES (1); SELECT ROUND(amount, 3) FROM bars.limits",
    )
    assert_true(
        amount == b"9999.999",
        f"an insert stored {amount}, expected 9999.999; `check` had exited with {exit_status}",
    )
    return "the new primary has the default that the statement defined"


run_check(check_default)
