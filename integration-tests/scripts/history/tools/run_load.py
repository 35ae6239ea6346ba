"""Records clients of a two-shard cluster under faults, and checks the record with
check_history.py.

Run it from the root of a checkout: run_load.py OUTPUT_DIRECTORY [options]
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import clients
from cluster_control import ClusterControl
from lib.harness import LAUNCHER, HttpClient, assert_true, run_check, signal_processes, start_thread

TOOL_DIRECTORY = Path(__file__).resolve().parent
FAULTS = (
    "kill kill_mysql term term_mysql term_tree pause pause_node pause_mysql isolate cut_link "
    "cut_outgoing reset_links delay switchover lose_disk reboot kill_all reboot_two"
).split()
PROFILES = {
    "default": {},
    "small": {
        "read": {"cache_bytes": "256KiB"},
        "stream": {"tail_bytes": "512KiB"},
        "consensus": {"segment_bytes": "1MiB", "tail_bytes": "64KiB"},
        "repair": {"background_percent": 20, "table_interval": "1s"},
    },
    "medium": {
        "read": {"cache_bytes": "4MiB"},
        "stream": {"tail_bytes": "1MiB"},
        "consensus": {"segment_bytes": "256KiB", "election_timeout": "500ms"},
        "repair": {"background_percent": 20, "table_interval": "1s"},
    },
}


def write_record(kind, shard, **fields):
    with open(options.output_directory / "control.jsonl", "a") as output:
        output.write(
            json.dumps({"kind": kind, "shard": shard, "time": time.time(), **fields}) + "\n"
        )


def measure_sleep(duration_s: float) -> tuple[float, float]:
    """Sleep for duration_s, and return the start time and the end time."""
    start_time = time.time()
    time.sleep(duration_s)
    return start_time, time.time()


def pause_for(pids: list[int], duration_s: float) -> tuple[float, float]:
    signal_processes(pids, signal.SIGSTOP)
    active_interval = measure_sleep(duration_s)
    signal_processes(pids, signal.SIGCONT)
    return active_interval


def inject_fault(
    control: ClusterControl, locks: dict, shard: int, node_id: str, fault: str, duration_s: float
) -> dict:
    """Return the fields of the `fault_end` record.

    start_time precedes the fault. A pause or link fault is in effect throughout active_interval.
    """
    peer_id = random.choice([other for other in control.get_node_ids(shard) if other != node_id])
    node_pids, mysql_pids = control.get_pids(node_id), control.get_mysql_pids(node_id)
    start_time, active_interval = time.time(), None  # The lookup of the pids can take seconds.
    if fault in ("kill", "lose_disk", "reboot"):
        control.kill_process(node_id)
        if fault == "lose_disk":
            shutil.rmtree(control.get_data_directory(node_id))
        if fault == "reboot" or (fault == "lose_disk" and random.random() < 0.5):
            control.delete_marker(node_id)
        time.sleep(duration_s / 2)
    elif fault == "reboot_two":
        with locks[peer_id]:
            for rebooted_id in (node_id, peer_id):
                control.kill_process(rebooted_id)
                control.delete_marker(rebooted_id)
            control.start_node(peer_id)
    elif fault == "kill_all":
        signal_processes(
            [pid for other in control.get_node_ids(shard) for pid in control.get_pids(other)],
            signal.SIGKILL,
        )
        time.sleep(1)
    elif fault in ("kill_mysql", "term_mysql"):
        signal_processes(mysql_pids, signal.SIGKILL if fault == "kill_mysql" else signal.SIGTERM)
    elif fault in ("term", "term_tree"):
        signal_processes(node_pids + (mysql_pids if fault == "term_tree" else []), signal.SIGTERM)
        with suppress(subprocess.TimeoutExpired):
            control.processes[node_id].wait(15)
        control.kill_process(node_id)
    elif fault.startswith("pause"):
        active_interval = pause_for(
            {"pause": node_pids + mysql_pids, "pause_node": node_pids, "pause_mysql": mysql_pids}[
                fault
            ],
            duration_s,
        )
    elif fault == "switchover":
        HttpClient(
            control.nodes[node_id], control.cluster.credentials["admin_key"], 12
        ).request_json("/v1/admin/switchover", {"target": peer_id})
    else:
        links = {
            "cut_link": control.get_links(node_id, peer_id),
            "cut_outgoing": [
                proxy for pair, proxy in control.proxies.items() if pair[0] == node_id
            ],
        }.get(fault, control.get_links(node_id))
        for link in links:
            if fault == "reset_links":
                link.reset_connections()
            elif fault == "delay":
                link.delay_s = random.choice([0.02, 0.2])
            else:
                link.is_blocked = True
        active_interval = measure_sleep(duration_s)
        for link in links:
            link.is_blocked, link.delay_s = False, 0
    return {"start_time": start_time, "active_interval": active_interval}


def run_faults(control, shard, locks, deadline):
    primary_probability = 0.85 if options.single_faults else 0.45
    # A time bound can be checked only if the fault is clearly shorter or longer than the bound.
    durations_s = [0.3, 0.6, 3, 4, 4] if options.single_faults else [0.3, 0.9, 1.3, 1.8, 2.5, 4]
    while time.monotonic() < deadline:
        time.sleep(random.random() * options.fault_interval_s + 3 * options.single_faults)
        for node_id in control.get_node_ids(shard):
            if locks[node_id].acquire(blocking=False):
                control.start_node(node_id)
                locks[node_id].release()
        fault = random.choice(options.faults.split(","))
        # Only one disk or marker of a shard is lost at a time.
        is_disk_fault = fault in ("lose_disk", "reboot", "reboot_two")
        if is_disk_fault and not locks[shard].acquire(blocking=False):
            continue
        roles = control.get_roles(shard)
        primaries = [node_id for node_id, role in roles.items() if role == "primary"]
        is_healthy = sorted(roles.values()) == ["primary", "replica", "replica"]
        node_id = random.choice(
            primaries
            if primaries and (fault == "switchover" or random.random() < primary_probability)
            else list(roles)
        )
        is_allowed = is_healthy or (
            not is_disk_fault
            and not options.single_faults
            and random.random() < (0.6 if primaries else 0.2)
        )
        if is_allowed and locks[node_id].acquire(blocking=False):
            duration_s = random.choice(durations_s)
            write_record(
                "fault", shard, fault=fault, node=node_id, roles=roles, duration_s=duration_s
            )
            times = inject_fault(control, locks, shard, node_id, fault, duration_s)
            write_record(
                "fault_end", shard, fault=fault, node=node_id, is_healthy=is_healthy, **times
            )
            control.start_node(node_id)
            locks[node_id].release()
        if is_disk_fault:
            locks[shard].release()


def record_history(cluster, control):
    output_directory, shards = options.output_directory, range(cluster.shard_count)
    client_file, gateway_file = (
        cluster.directory / "client.json",
        cluster.directory / "gateway-client.json",
    )
    clients.config = cluster.credentials

    def get_end_token(shard):
        node = control.nodes[control.wait_for_shard(shard)[0]]
        gtid_set = cluster.run_sql(node, "SELECT @@GLOBAL.gtid_executed")[0][0].decode()
        return (
            cluster.request_with_retries(node, "/v1/wait", shard=shard, gtid=gtid_set)["token"],
            gtid_set,
        )

    election_timeout = PROFILES[options.profile].get("consensus", {}).get("election_timeout")
    for shard in shards:
        write_record(
            "settings",
            shard,
            has_time_bounds=options.single_faults,
            election_timeout_s=int((election_timeout or "1000ms").removesuffix("ms")) / 1000,
        )
        cluster.run_sql(control.nodes[control.wait_for_shard(shard)[0]], clients.SCHEMA)
        (output_directory / f"start-{shard}").write_text(get_end_token(shard)[0])
    gateway_address = f"127.0.0.1:{control.allocate_port()}"
    gateway_command = (
        LAUNCHER,
        "gateway",
        "--client-config",
        client_file,
        "--listen",
        gateway_address,
    )
    control.start_process("gateway", *gateway_command)
    gateway_file.write_text(
        json.dumps(
            {**cluster.credentials, "gateways": [{"address": gateway_address, "tls": False}]}
        )
    )
    class_path = subprocess.check_output([LAUNCHER, "classpath"], text=True).strip()
    for name, config_file in (("java-direct", client_file), ("java-gateway", gateway_file)):
        control.start_process(
            name,
            "java",
            "-Xmx400m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            class_path,
            TOOL_DIRECTORY / "JavaClients.java",
            name,
            config_file,
            output_directory,
        )
    for shard in shards:
        for role in ("writers", "readers"):
            control.start_process(
                f"{role}-{shard}",
                sys.executable,
                TOOL_DIRECTORY / "clients.py",
                role,
                client_file,
                output_directory,
                shard,
            )
        control.start_process(
            f"probes-{shard}",
            sys.executable,
            TOOL_DIRECTORY / "probes.py",
            client_file,
            output_directory,
            shard,
        )
    time.sleep(5)
    deadline = time.monotonic() + options.duration_s
    locks = {name: threading.Lock() for name in [*control.nodes, *shards]}
    threads = [
        start_thread(run_faults, control, shard, locks, deadline)
        for shard in (shards[:1] if options.single_faults else shards)
        for _ in range(1 if options.single_faults else options.concurrent_faults)
    ]
    while time.monotonic() < deadline:
        time.sleep(1)
        if threads and random.random() < 0.05:
            name = random.choice(["gateway", "gateway", "java-direct", "java-gateway"])
            is_killed = name == "gateway" and random.random() < 0.5
            write_record(
                "fault", 0, fault="kill_gateway" if is_killed else "pause_consumer", node=name
            )
            for shard in shards:
                write_record("consumer_fault", shard, node=name)
            if is_killed:
                control.kill_process(name)
                control.start_process(name, *gateway_command)
            else:
                pause_for(control.get_pids(name), 4)
    for thread in threads:
        thread.join()
    for node_id in control.nodes:
        control.start_node(node_id)
    (output_directory / "stop-writes").touch()
    for shard in shards:
        control.wait_for_shard(shard)  # W5
        control.processes[f"writers-{shard}"].wait(60)
        token, gtid_set = get_end_token(shard)
        for node_id in control.get_node_ids(shard):
            cursor = clients.connect_mysql(control.nodes[node_id]["mysql_address"], 40)
            cursor.execute("SELECT WAIT_FOR_EXECUTED_GTID_SET(%s, 30)", [gtid_set])
            cursor.execute("SELECT id FROM bars.probes")
            write_record(
                "final",
                shard,
                node=node_id,
                probe_ids=[row_id for (row_id,) in cursor.fetchall()],
                token=token,
                status=control.get_status(node_id),
                states=[
                    clients.select_state(cursor, tenant) for tenant in range(clients.TENANT_COUNT)
                ],
            )
    exit_status = cluster.spawn_launcher("check").wait(90)
    write_record("probe", 0, promise="Q8", expected=0, actual=exit_status)
    time.sleep(12)  # Consumers receive the last events.


def check(cluster):
    try:
        mysql_options = {"replica_parallel_workers": options.parallel_workers}
        with ClusterControl(cluster, PROFILES[options.profile], mysql_options) as control:
            record_history(cluster, control)
    finally:
        shutil.copytree(cluster.directory / "logs", options.output_directory / "logs")
        for log in cluster.directory.glob("data/*/mysql.log"):
            shutil.copy(log, options.output_directory / "logs" / f"{log.parent.name}-mysql.log")
    checker = subprocess.run(
        [sys.executable, TOOL_DIRECTORY / "check_history.py", options.output_directory]
    )
    assert_true(checker.returncode == 0, "check_history.py reported violations")
    return "no violation"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
parser.add_argument("--duration-s", type=int, default=150, help="at most 300")
parser.add_argument("--shards", type=int, default=2)
parser.add_argument("--profile", choices=PROFILES, default="default")
parser.add_argument("--faults", default=",".join(FAULTS))
parser.add_argument("--concurrent-faults", type=int, default=2, help="per shard; 0 injects none")
parser.add_argument(
    "--single-faults",
    action="store_true",
    help="inject one fault at a time, only into shard 0 while it is healthy, and check time"
    " bounds; needs idle CPUs",
)
parser.add_argument("--fault-interval-s", type=float, default=10)
parser.add_argument(
    "--quarantine", action="store_true", help="also run SQL that quarantines tables"
)
parser.add_argument("--parallel-workers", type=int, default=0, help="replica_parallel_workers")
options = parser.parse_args()
options.output_directory.mkdir(parents=True)
os.environ["QUARANTINE"] = str(int(options.quarantine))
run_check(check, options.shards)
