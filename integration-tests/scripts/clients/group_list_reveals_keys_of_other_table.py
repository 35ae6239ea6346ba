"""An API key can read primary key values of a forbidden table from another group's offset.

Promise: T4 (a key receives events and rows only of its tables).

Trigger: a group has committed an offset inside its snapshot of bars.customers, and its API key is
revoked, as in a rotation. A key for only bars.markers lists the groups. --control revokes no key.

Failure: the listed offset is a snapshot cursor, which holds the last delivered key in hexadecimal.
GroupService.listGroups shows every group without an active key, whatever the caller's tables.
"""

import json
import sys

from lib.harness import Cluster, HttpClient, assert_true, run_check
from lib.streams import read_lines

IS_CONTROL = "--control" in sys.argv
EMAIL = "alice@example.com"


def check_listing(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.customers (email VARCHAR(100) PRIMARY KEY);"
        f"INSERT bars.customers VALUES ('{EMAIL}'), ('bob@example.com')",
    )

    def create_client(name: str, table: str) -> HttpClient:
        config_file = cluster.temporary_directory / f"{name}.json"
        cluster.run_launcher("keys", "create", name, "--table", table, "--output", config_file)
        return HttpClient(primary, json.loads(config_file.read_text())["api_key"])

    owner = create_client("billing", "bars.customers")
    other = create_client("search", "bars.markers")
    query = "table=bars.customers&from=snapshot"
    cursor = read_lines(cluster, primary, query, lambda line: line["op"] == "r")[-1]["cursor"]
    membership = {"group": "billing", "member": "m-1"}
    heartbeat = {**membership, "tables": ["bars.customers"], "from": "snapshot"}
    epoch = owner.request_json("/v1/groups/heartbeat", heartbeat)[1]["groups"][0]["epoch"]
    commit = {**membership, "shard": 0, "epoch": epoch, "offset": cursor}
    assert_true(owner.request_json("/v1/groups/commit", commit)[0] == 200, "the commit failed")
    if not IS_CONTROL:
        cluster.run_launcher("keys", "revoke", "billing")
    listing = json.dumps(other.request_json("/v1/groups")[1]["groups"])
    assert_true(EMAIL.encode().hex() not in listing, f"the list of groups contains the key {EMAIL}")
    return "the list of groups contains no key of bars.customers"


run_check(check_listing)
