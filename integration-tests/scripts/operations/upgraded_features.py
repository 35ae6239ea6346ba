"""Uses the features that follow commit e2265c8d on the data of rolling_upgrade.py."""

import json
import os
import subprocess
from pathlib import Path

from lib.harness import Cluster, assert_true, wait_until
from lib.mysql_client import Connection
from upgrade_load import ShardLoad


def read_launcher_output(cluster: Cluster, *arguments: object) -> bytes:
    command = cluster.spawn_launcher(*arguments, stdout=subprocess.PIPE)
    output = command.communicate(timeout=120)[0]
    assert_true(command.returncode == 0, f"{arguments} exited with status {command.returncode}")
    return output


def create_writer_account(cluster: Cluster) -> None:
    """Create the login "checkout", unless the selected release is d0cc66c, which has none."""
    if b"\n  accounts " in read_launcher_output(cluster, "--help"):
        output_option = f"--output={cluster.temporary_directory}/checkout.json"
        cluster.run_launcher("accounts", "create", "checkout", "--role=writer", output_option)


def recreate_writer_account(cluster: Cluster, account_file: Path) -> None:
    account = json.loads(account_file.read_text())

    def read_grants() -> str:
        address = cluster.wait_for_nodes()[0]["mysql_address"]
        with Connection(address, account["user"], account["password"]) as connection:
            return str(connection.execute_sql("SHOW GRANTS"))

    assert_true("INSERT" in read_grants(), "the upgrade has revoked INSERT from 'checkout'")
    cluster.run_launcher("accounts", "drop", "checkout")
    file_options = f"--password-from={account_file}", f"--output={account_file}.new"
    cluster.run_launcher("accounts", "create", "checkout", "--role=writer", *file_options)
    grants = read_grants()
    assert_true("INSERT" in grants and "LOCK TABLES" not in grants, f"'checkout' has {grants}")


def run_upgrade_steps(cluster: Cluster) -> None:
    """Run the changelog's steps for an upgraded cluster, and check the import of the topology."""
    topology = wait_until(
        lambda: (document := json.loads(read_launcher_output(cluster, "topology", "--json")))[
            "version"
        ]
        and document,
        "the import of the topology",
        60,
        1,
    )
    addresses = [
        [node["address"] for shard in document["shards"] for node in shard["nodes"]]
        for document in (topology, cluster.credentials)
    ]
    assert_true(addresses[0] == addresses[1], f"the topology and client.json have {addresses}")
    cluster.run_launcher("update-time-zones")
    cluster.run_launcher("prometheus-config")
    cluster.run_launcher("haproxy-config")
    if (writer_file := cluster.temporary_directory / "checkout.json").exists():
        recreate_writer_account(cluster, writer_file)
    account_file = cluster.temporary_directory / "reporting.json"
    cluster.run_launcher(
        "accounts", "create", "reporting", "--role", "replication", "--output", account_file
    )


def check_time_zones(cluster: Cluster, load: ShardLoad) -> None:
    for node in cluster.wait_for_copies(load.shard)[0]:
        rows = cluster.run_sql(node, "SELECT HOUR(CONVERT_TZ('2027-01-01', 'UTC', 'Asia/Tokyo'))")
        assert_true(rows == [(b"9",)], f"CONVERT_TZ on {node['id']} gives {rows}")


def check_selection(cluster: Cluster, load: ShardLoad) -> None:
    expected = [
        (event["token"], {"version": event["after"]["version"]})
        for event in load.events
        if event["source"]["table"] == "orders" and event["key"] == {"id": 1}
    ]
    output = read_launcher_output(
        cluster,
        "tail",
        f"--shard={load.shard}",
        f"--from={load.start_token}",
        f"--limit={len(expected) + 1}",  # The upgrade's ALTER TABLE passes the filter.
        '--select=[{"table": "bars.orders", "where": {"id": 1}, "columns": ["version"]}]',
    )
    events = map(json.loads, output.splitlines())
    actual = [(event["token"], event["after"]) for event in events if event["op"] != "ddl"]
    assert_true(actual == expected, f"a selection gives {actual[:3]}, expected {expected[:3]}")


def check_binlog_source(cluster: Cluster, load: ShardLoad, expected_ids: set[int]) -> None:
    account = json.loads((cluster.temporary_directory / "reporting.json").read_text())
    mysql_home = Path(read_launcher_output(cluster, "install-mysql").decode().strip())
    for node in cluster.wait_for_nodes(load.shard):
        host, port = node["binlog_address"].split(":")
        lines = subprocess.check_output(
            [
                mysql_home / "bin/mysqlbinlog",
                "--no-defaults",
                f"--host={host}",
                f"--port={port}",
                f"--user={account['user']}",
                "--read-from-remote-source=BINLOG-DUMP-GTIDS",
                f"--exclude-gtids={load.start_gtid_set}",
                "--verbose",
                "--to-last-log",
                "tidemark.000001",
            ],
            env={**os.environ, "MYSQL_PWD": account["password"]},
            timeout=120,
        ).splitlines()
        row_ids = [
            int(lines[index + 2].split(b"=")[1])
            for index, line in enumerate(lines)
            if line == b"### INSERT INTO `bars`.`ledger`"
        ]
        assert_true(
            sorted(row_ids) == sorted(expected_ids),
            f"the binlog of {node['id']} has {len(row_ids)} rows, expected {len(expected_ids)}",
        )


def check_new_features(cluster: Cluster, load: ShardLoad, expected_ids: set[int]) -> None:
    check_time_zones(cluster, load)
    check_selection(cluster, load)
    check_binlog_source(cluster, load, expected_ids)
