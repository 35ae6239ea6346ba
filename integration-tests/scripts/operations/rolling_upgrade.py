"""U1, U4, U5, U6, A10, A11: an upgrade under load from OLD_CHECKOUT to NEW_CHECKOUT.

Trigger: the old release creates a cluster, rows of varied types, DDL, API keys, group offsets,
backups and a prepared XA transaction, and fails over. The new release's `rolling-restart` then
upgrades it beside writers, HTTP consumers, Java consumers of both releases, and a Python consumer
and a gateway of the old release. The changelog's further steps follow. Checks: acknowledged writes
on all copies, events and their tokens, read-backs, cascades, group offsets, API keys, the XA
transaction, `check`, a failover, the features in upgraded_features.py, tokens after a restart of
the whole cluster, and the restore of the old backups: shard 0 without, and shard 1 with an archived
log. Result: exit status 0 if all hold. This is a regression check.

Releases from before e2265c8d need --stop-all or --via, and their clients end before the upgrade.
With --control, the rolling restart keeps the old release, and the checks that need the new
release are omitted. --mixed-faults first kills and restarts primaries while the releases are
mixed. TIDEMARK_MYSQL_HOME selects the initial MySQL; --new-mysql-home upgrades MySQL
afterwards.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

from lib import harness
from lib.harness import (
    Cluster,
    HttpClient,
    assert_minimum,
    assert_true,
    has_exited,
    run_check,
    signal_processes,
    wait_until,
)
from upgrade_clients import ConsumerProcess, KafkaConnector
from upgrade_load import SAMPLE_SQL, SCHEMA, Json, ShardLoad, read_ledger_ids
from upgraded_features import check_new_features, create_writer_account, run_upgrade_steps

GATEWAY_PORT_OFFSET = 45


def select_release(checkout: Path) -> None:
    harness.LAUNCHER = str(checkout / "bin" / "tidemark")


def enable_tls(cluster: Cluster) -> None:
    """Restart the nodes with a bind_host outside loopback, where their listeners use TLS."""
    cluster.run_command("stop")
    config_file = cluster.directory / "cluster.yaml"
    config_file.write_text(
        re.sub(r"(?m)^( +)host: .*", r"\g<0>\n\1bind_host: 0.0.0.0", config_file.read_text())
    )
    cluster.run_launcher("certificates", "renew")  # Rewrites client.json.
    cluster.credentials = json.loads((cluster.directory / "client.json").read_text())
    cluster.run_command("start")
    assert_true(cluster.wait_for_nodes()[0]["http_url"].startswith("https:"), "TLS is not in use")


def start_gateway(cluster: Cluster) -> subprocess.Popen[bytes]:
    """Start a gateway of the selected release, and write gateway.json, which lists it."""
    address = f"127.0.0.1:{cluster.base_port + GATEWAY_PORT_OFFSET}"
    arguments = ["gateway", "--listen", address]
    if options.tls:
        directory = cluster.temporary_directory / "gateway"
        if not directory.exists():
            cluster.run_launcher(
                "certificates", "issue-gateway", "--host", "127.0.0.1", "--output", directory
            )
        arguments.append(f"--certificates={directory}")
    client_file = cluster.temporary_directory / "gateway.json"
    gateways = [{"address": address, "tls": options.tls}]
    client_file.write_text(json.dumps({**cluster.credentials, "gateways": gateways}))
    return cluster.spawn_launcher(*arguments)


def check_api_keys(cluster: Cluster, loads: list[ShardLoad]) -> None:
    for name, table, expected_status in (
        ("valid", "orders", 200),
        ("valid", "ledger", 403),
        ("revoked", "orders", 401),
    ):
        api_key = json.loads((cluster.temporary_directory / f"{name}.json").read_text())["api_key"]
        for load in loads:
            request = {"token": load.start_token, "table": f"bars.{table}", "keys": [{"id": 1}]}
            for node in load.all_nodes:
                wait_until(
                    lambda: HttpClient(node, api_key).request_json("/v1/read", request)[0]
                    == expected_status,
                    f"status {expected_status} for key '{name}' on {node['id']}",
                    20,
                    0.2,
                )


def read_idle_offsets(cluster: Cluster) -> dict[int, str]:
    reply = cluster.request_with_retries(cluster.wait_for_nodes()[0], "/v1/groups")
    return {
        group["shard"]: group["offset"] for group in reply["groups"] if group["group"] == "idle"
    }


def restart_node(cluster: Cluster, node: Json, signal_number: int) -> None:
    """Restart one node with the selected release."""
    signal_processes([node["pid"]], signal_number)
    wait_until(lambda: has_exited(node["pid"]) and has_exited(node["mysql_pid"]), "node exit")
    time.sleep(2)
    cluster.run_command("start")


def run_mixed_faults(cluster: Cluster) -> None:
    """With one and then two upgraded nodes in shard 0, make each node primary and kill it."""
    upgraded_ids = set()
    for node_id in "s0-b", "s0-c":
        upgraded_ids.add(node_id)
        select_release(options.new_checkout)
        restart_node(
            cluster,
            next(node for node in cluster.wait_for_nodes() if node["id"] == node_id),
            signal.SIGTERM,
        )
        for target_id in node_id, "s0-a":
            select_release(
                options.new_checkout if target_id in upgraded_ids else options.old_checkout
            )
            if cluster.wait_for_nodes()[0]["id"] != target_id:
                cluster.run_launcher("switchover", "--shard", 0, "--to", target_id)
            time.sleep(2)
            restart_node(
                cluster,
                next(node for node in cluster.wait_for_nodes() if node["id"] == target_id),
                signal.SIGKILL,
            )


def fail_over(cluster: Cluster) -> None:
    """Kill the primary of each shard, and restart it with the selected release."""
    for shard in range(cluster.shard_count):
        cluster.kill_node(cluster.wait_for_nodes(shard)[0])
    for shard in range(cluster.shard_count):
        cluster.wait_for_primary(60, shard)
    cluster.run_command("start")


def check_refusal(cluster: Cluster) -> None:
    """Start one replica with the new release, and then follow the step that its log names."""
    replica = cluster.wait_for_nodes()[1]
    signal_processes([replica["pid"]], signal.SIGTERM)
    wait_until(lambda: has_exited(replica["pid"]) and has_exited(replica["mysql_pid"]), "node exit")
    select_release(options.new_checkout)
    start_command = cluster.spawn_command("start")
    log_file = cluster.directory / "logs" / f"{replica['id']}.log"
    wait_until(
        lambda: "upgrade all nodes of the shard to e2265c8d" in log_file.read_text(),
        f"the upgrade step in {log_file}",
        60,
        0.5,
    )
    start_command.wait()
    time.sleep(10)  # A node that accepted its peers would become a replica.
    primary, *others = cluster.get_nodes()
    [refusing_node] = [node for node in others if node["id"] == replica["id"]]
    assert_true(refusing_node["role"] != "replica", f"{replica['id']} follows an older release")
    print(f"{replica['id']} reports: {refusing_node['detail']}")
    cluster.run_sql(primary, "INSERT INTO bars.samples (id) VALUES (4)")  # The old nodes go on.
    select_release(options.via)
    restart_node(cluster, refusing_node, signal.SIGTERM)
    cluster.wait_for_nodes()
    cluster.run_launcher("rolling-restart", "--timeout", "2m")


def upgrade_nodes(cluster: Cluster) -> None:
    if options.via:
        check_refusal(cluster)
    if options.mixed_faults:
        run_mixed_faults(cluster)
    if options.stop_all:
        nodes = cluster.wait_for_nodes()
        signal_processes([node["pid"] for node in nodes], signal.SIGSTOP)  # Prevents role changes.
        for node in nodes:
            cluster.kill_node(node)
        cluster.run_command("stop")
        select_release(options.new_checkout)
        cluster.run_command("start")
    else:
        select_release(options.new_checkout)
        cluster.run_launcher("rolling-restart", "--timeout", "2m")
    for log_file in cluster.directory.glob("logs/s*.log"):
        # A clone would hide a data directory that the new release cannot open.
        assert_true("cloning" not in log_file.read_text(), f"{log_file.stem} was cloned")
    if options.replace_primary:
        cluster.run_launcher("replace-node", "--node-id", cluster.wait_for_nodes()[0]["id"])
    if options.new_mysql_home:
        os.environ["TIDEMARK_MYSQL_HOME"] = str(options.new_mysql_home)
        cluster.run_launcher("rolling-restart", "--timeout", "2m")


def take_backup(cluster: Cluster, load: ShardLoad) -> set[int]:
    """Return the ids that the backup must have."""
    backup_ids = set(load.acknowledged_ids)
    time.sleep(1)  # The backup of d0cc66c does not wait for a replica's applier.
    cluster.run_launcher(
        "backup",
        f"--config={cluster.directory}/cluster.yaml",
        f"--node-id={cluster.wait_for_nodes(load.shard)[1]['id']}",
        f"--output-dir={cluster.temporary_directory}/backup{load.shard}",
    )
    return backup_ids


def check_restores(cluster: Cluster, loads: list[ShardLoad], backup_ids: list[set[int]]) -> None:
    directory = cluster.temporary_directory
    arguments = [[f"--backup-dir={directory}/backup{load.shard}"] for load in loads]
    if len(loads) > 1 and not (options.control or options.new_mysql_home):
        if not (directory / "backup1/tidemark-backup.json").exists():
            shutil.rmtree(directory / "backup1")  # No log continues a backup of d0cc66c.
            take_backup(cluster, loads[1])
        cluster.run_launcher("archive", "--shard=1", f"--output-dir={directory}/archive", "--once")
        arguments[1].append(f"--log-dir={directory}/archive")
        backup_ids = [backup_ids[0], read_ledger_ids(cluster, cluster.wait_for_nodes(1)[0])]
    cluster.run_command("stop")
    for data_directory in (cluster.directory / "data").iterdir():
        shutil.rmtree(data_directory)
    os.environ.pop("TIDEMARK_MYSQL_HOME", None)  # A restore needs the series of the backup.
    if initial_mysql_home and not options.new_mysql_home:
        os.environ["TIDEMARK_MYSQL_HOME"] = initial_mysql_home
    for shard, shard_arguments in enumerate(arguments):
        config_option = f"--config={cluster.directory}/cluster.yaml"
        cluster.run_launcher("restore", config_option, f"--shard={shard}", *shard_arguments)
    cluster.run_command("start")
    for load, expected_ids in zip(loads, backup_ids):
        nodes, token = cluster.wait_for_copies(load.shard)
        assert_true(options.control or token > load.events[-1]["token"], f"{token} sorts too early")
        request = {"token": load.start_token, "table": "bars.orders", "keys": [{"id": 1}]}
        for node in nodes:
            assert_true(expected_ids <= read_ledger_ids(cluster, node), "the restore lacks writes")
            _, reply = cluster.connect_http(node).request_json("/v1/read", request)
            assert_true("INVALID_TOKEN" in str(reply), f"an earlier token gives {reply}")


def run_upgrade(cluster: Cluster) -> str:
    directory, shards = cluster.temporary_directory, range(cluster.shard_count)
    client_file = cluster.directory / "client.json"
    if options.tls:
        enable_tls(cluster)
    for shard in shards:
        cluster.run_sql(cluster.wait_for_nodes(shard)[0], SCHEMA)
    for name in "valid", "revoked":
        cluster.run_launcher(
            "keys", "create", name, "--table", "bars.orders", "--output", directory / f"{name}.json"
        )
    cluster.run_launcher("keys", "revoke", "revoked")
    create_writer_account(cluster)
    loads = [ShardLoad(cluster, shard, options.write_interval_s) for shard in shards]
    for load in loads:
        cluster.run_sql(load.nodes[0], SAMPLE_SQL)
    start_old_consumer = partial(ConsumerProcess, cluster, options.old_checkout)
    start_new_consumer = partial(ConsumerProcess, cluster, options.new_checkout)
    former_member = start_old_consumer("java", client_file, "resumed")
    consumers, gateway = [], None
    if not (options.stop_all or options.via):
        gateway, gateway_file = start_gateway(cluster), directory / "gateway.json"
        consumers = [
            start_old_consumer("java", client_file, "direct"),
            start_old_consumer("java", gateway_file, "old-through-gateway"),
            start_old_consumer("python", client_file, "python"),
            start_new_consumer("java", client_file, "new-direct"),
            start_new_consumer("java", gateway_file, "new-through-gateway"),
        ]
    if connector := options.kafka and KafkaConnector(cluster):
        connector.restart_worker(options.old_checkout)
    cluster.run_launcher("groups", "reset", "idle", "--to", "latest")
    idle_offsets = read_idle_offsets(cluster)
    assert_minimum(len(idle_offsets), cluster.shard_count, "offsets of the group 'idle'")
    backup_ids = [take_backup(cluster, load) for load in loads]
    former_member.process.kill()
    fail_over(cluster)
    for shard in shards:
        cluster.run_sql(
            cluster.wait_for_nodes(shard)[0],
            "XA START 'x'; INSERT INTO bars.payments VALUES (1); XA END 'x'; XA PREPARE 'x'",
        )

    upgrade_nodes(cluster)
    for shard in shards:
        cluster.run_sql(
            cluster.wait_for_nodes(shard)[0],
            "XA COMMIT 'x'; ALTER TABLE bars.orders ADD COLUMN note INT",
        )
    resumed_member = start_new_consumer("java", client_file, "resumed")
    if not options.control:
        run_upgrade_steps(cluster)
    fail_over(cluster)
    time.sleep(5)
    if gateway:
        gateway.terminate()
        gateway.wait()
        start_gateway(cluster)
        time.sleep(5)

    expected_rows = set()

    def check_consumers() -> None:
        resumed_member.check_output(expected_rows, set(former_member.read_rows("handled")))
        for consumer in consumers:
            consumer.check_output(expected_rows, set())
        if connector:
            connector.check_records(expected_rows)

    for load in loads:
        load.stop_event.set()
        load.writer.join()
    for load in loads:
        stored_ids = load.check_history()
        expected_rows |= {(load.shard, row_id) for row_id in stored_ids}
        if not options.control:
            check_new_features(cluster, load, stored_ids)
    check_consumers()
    if connector:
        connector.restart_worker(options.new_checkout)
    if not options.control:
        cluster.run_launcher("check")
    for is_restarted in False, True:
        if is_restarted:  # `cluster stop` forks the log.
            cluster.run_command("stop")
            cluster.run_command("start")
        check_api_keys(cluster, loads)
        wait_until(lambda: read_idle_offsets(cluster) == idle_offsets, "unchanged offsets", 10)
    for load in loads:
        nodes = cluster.wait_for_nodes(load.shard)
        with cluster.connect_mysql(nodes[0]) as connection:
            marker_id = cluster.write_marker(connection)
            connection.execute_sql("INSERT INTO bars.ledger (id) VALUES (0)")
        expected_rows.add((load.shard, 0))
        result = cluster.collect_events(nodes[1], load.events[-1]["token"], marker_id, load.shard)
        assert_true(result == ([], None), f"a resume after the restart gives {result}")
    check_consumers()
    check_restores(cluster, loads, backup_ids)
    return (
        f"no violation in {len(expected_rows)} transactions, "
        f"{sum(len(load.events) for load in loads)} events and "
        f"{sum(load.read_count for load in loads)} HTTP read-backs"
    )


def check_upgrade(log_directory: Path | None, cluster: Cluster) -> str:
    try:
        return run_upgrade(cluster)
    finally:
        if log_directory:
            shutil.copytree(cluster.directory / "logs", log_directory, dirs_exist_ok=True)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("old_checkout", type=parse_path)
parser.add_argument("new_checkout", type=parse_path)
parser.add_argument("--control", action="store_true")
parser.add_argument(
    "--stop-all",
    action="store_true",
    help="upgrade all nodes together, after SIGKILL to shard 0 and a clean stop of shard 1",
)
parser.add_argument(
    "--via",
    type=parse_path,
    help="a checkout of e2265c8d to upgrade to first, after the new release has refused its peers",
)
parser.add_argument("--tls", action="store_true", help="the nodes then listen on all interfaces")
parser.add_argument("--kafka", action="store_true", help="also run the old Kafka connector")
parser.add_argument("--mixed-faults", action="store_true")
parser.add_argument("--replace-primary", action="store_true", help="run replace-node under load")
parser.add_argument("--new-mysql-home", type=parse_path)
parser.add_argument("--shards", type=int, choices=(1, 2), default=1)
parser.add_argument("--write-interval-s", type=float, default=0.03)
parser.add_argument("--log-directory", type=parse_path, help="receives a copy of all logs")
options = parser.parse_args()
initial_mysql_home = os.environ.get("TIDEMARK_MYSQL_HOME")
if options.control:
    options.new_checkout = options.old_checkout
harness.CHECK_TIMEOUT_S = 900
select_release(options.old_checkout)
run_check(partial(check_upgrade, options.log_directory), options.shards)
