"""B1, D1, U13: CREATE TABLE ... SELECT gives replicas another TIMESTAMP default.

Trigger: a session with time_zone '+08:00' copies a table that has a constant TIMESTAMP default.
There is no fault.

Failure: CreateTableReader.readStatement prints the default in the node's time zone, and the applier
parses it in the writer's. After a switchover, inserts store a time 8 hours early. With --epoch the
default is the earliest TIMESTAMP, so the statement fails on both replicas, and they need a clone.

Control (--control): the copying session uses UTC.
"""

import sys
import time

from failover.shard_state import describe_nodes
from lib.harness import Cluster, assert_true, run_check

DEFAULT_TIME = "1970-01-01 00:00:01" if "--epoch" in sys.argv else "2030-01-01 00:00:00"


def check_default(cluster: Cluster) -> str:
    cluster.run_sql(
        cluster.wait_for_nodes()[0],
        f"""
        USE bars;
        CREATE TABLE orders (id INT PRIMARY KEY, due TIMESTAMP NOT NULL DEFAULT '{DEFAULT_TIME}');
        SET time_zone = '{'+00:00' if '--control' in sys.argv else '+08:00'}';
        CREATE TABLE new_orders (PRIMARY KEY (id)) SELECT * FROM orders""",
    )
    if "--epoch" in sys.argv:
        time.sleep(2)
        description = describe_nodes(cluster)
        assert_true("clon" not in description, f"a replica needs a clone: {description}")
    cluster.run_launcher("switchover", "--shard", 0)
    [[due]] = cluster.run_sql(
        cluster.wait_for_primary(30),
        "INSERT INTO bars.new_orders (id) VALUES (1); SELECT due FROM bars.new_orders",
    )
    assert_true(due.decode() == DEFAULT_TIME, f"an insert stored {due}, expected {DEFAULT_TIME}")
    return "the new primary has the default that the statement defined"


run_check(check_default)
