#!/usr/bin/env python3
"""Runs `bench` on one shard whose nodes are network namespaces behind link_router.

Needs root. Start it with `unshare --net --mount`, so that it changes nothing outside its own
namespaces. Prints each phase's latencies, packets, CPU and pacing.
"""

import argparse
import ctypes
import json
import mmap
import os
import re
import shlex
import shutil
import signal
import ssl
import statistics
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from itertools import islice
from pathlib import Path
from typing import Any

NODE_IDS = ("s0-a", "s0-b", "s0-c")
HOST_NAMES = (*NODE_IDS, "bench")
PORT_NAMES = {0: "mysql", 2: "binary", 3: "raft"}


class Link(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("packets_per_s", "delay_us", "jitter_us")]


class RouterState(ctypes.Structure):
    _fields_ = [("links", Link * 4), ("packet_counts", ctypes.c_int64 * 2 * 8 * 4 * 4)]


def run_command(command: str) -> None:
    subprocess.run(shlex.split(command), check=True, capture_output=True)


def start_process(
    stack: ExitStack, command: str, log: Path, **environment: str
) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(
        shlex.split(command),
        stdout=log.open("w"),
        stderr=log.with_suffix(".err").open("w"),
        env={**os.environ, **environment},
    )
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def start_network(stack: ExitStack, directory: Path) -> RouterState:
    state_file = directory / "router.state"
    state_file.write_bytes(bytes(ctypes.sizeof(RouterState)))
    run_command(
        f"gcc -O2 -o {directory}/link_router {Path(__file__).with_name('link_router.c')} -lm"
    )
    start_process(
        stack, f"nice -n -15 {directory}/link_router {state_file}", directory / "router.log"
    )
    time.sleep(0.5)
    run_command("mount -t tmpfs none /run")
    for host in range(1, 5):
        prefix = f"ip netns exec host{host}" if host < 4 else ""
        if prefix:
            run_command(f"ip netns add host{host}")
            run_command(f"ip link set link{host} netns host{host}")
        run_command(f"{prefix} ip link set lo up")
        run_command(f"{prefix} ip link set link{host} mtu 60000 txqueuelen 10000 up")
        run_command(f"{prefix} ip address add 10.88.0.{host}/32 dev link{host}")
        run_command(f"{prefix} ip route add 10.88.0.0/24 dev link{host} congctl cubic")
    with state_file.open("r+b") as file:
        return RouterState.from_buffer(mmap.mmap(file.fileno(), 0))


def start_nodes(
    stack: ExitStack, directory: Path, arguments: argparse.Namespace
) -> list[subprocess.Popen[bytes]]:
    (directory / "hosts.txt").write_text("10.88.0.1 10.88.0.2 10.88.0.3\n")
    launchers = (arguments.launchers * 3)[:3]
    run_command(
        f"{launchers[0]} cluster init --hosts {directory}/hosts.txt"
        " --mysql-port 12000 --http-port 12001"
        f" --node-data-dir {directory}/nodes --output-dir {directory}/cluster"
    )
    java_options = f"-Xmx2g -Dphase={directory}/phase {arguments.java_options}"
    nodes = []
    for host, (node_id, launcher) in enumerate(zip(NODE_IDS, launchers), 1):
        config = directory / "cluster/bundles" / node_id / "cluster.yaml"
        text = re.sub(
            "marker_directory: .*", f"marker_directory: {directory}/markers", config.read_text()
        )
        config.write_text(
            text.replace("settings: {}", f"settings: {arguments.settings}").replace(
                "mysql_options: {}", f"mysql_options: {arguments.mysql_options}"
            )
        )
        nodes.append(
            start_process(
                stack,
                f"ip netns exec host{host} {launcher} node --config {config} --node-id {node_id}",
                directory / f"{node_id}.log",
                TIDEMARK_NODE_JAVA_OPTS=java_options,
            )
        )
    status = [launchers[0], "status", "--client-config", f"{directory}/cluster/client.json"]
    for _ in range(100):
        time.sleep(2)
        if (
            len(
                re.findall(
                    r"s0-\w +(?:primary|replica)",
                    subprocess.run(status, capture_output=True, text=True).stdout,
                )
            )
            == 3
        ):
            return nodes
    raise TimeoutError(f"the shard did not start; see the logs in {directory}")


def read_metrics(directory: Path, host: int) -> dict[str, float]:
    config = json.loads((directory / "cluster/client.json").read_text())
    request = urllib.request.Request(
        f"https://10.88.0.{host + 1}:12001/metrics",
        headers={"Authorization": f"Bearer {config['api_key']}"},
    )
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(
            context=ssl.create_default_context(cadata=config["ca_certificate"])
        ),
    )
    with suppress(OSError), opener.open(request, timeout=2) as response:
        return {
            name: float(value)
            for name, value in re.findall(r"^tidemark_(\w+) (\S+)$", response.read().decode(), re.M)
        }
    return {}


def read_counters(state: RouterState, nodes: list[subprocess.Popen[bytes]]) -> dict[str, float]:
    counters = {"time_s": time.monotonic()}
    for source, source_name in enumerate(HOST_NAMES):
        for target, target_name in enumerate(HOST_NAMES):
            for port, port_name in PORT_NAMES.items():
                for has_payload, kind in enumerate(("ack", "data")):
                    counters[f"{port_name} {source_name}>{target_name} {kind}"] = (
                        state.packet_counts[source][target][port][has_payload]
                    )
    for node_id, node in zip(NODE_IDS, nodes):
        children = [
            int(child)
            for path in Path(f"/proc/{node.pid}/task").glob("*/children")
            for child in path.read_text().split()
        ]
        for name, pids in (("node", [node.pid]), ("mysql", children)):
            counters[f"cpu_ms {node_id} {name}"] = sum(
                10 * int(ticks)
                for pid in pids
                for ticks in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            )
    return counters


def apply_phase(phase: str, state: RouterState, nodes: list[subprocess.Popen[bytes]]) -> None:
    """Applies assignments such as `bc.packets_per_s=6000 d.delay_us=500 c.signal=19`."""
    for hosts, field, value in re.findall(r"([a-d]+)\.(\w+)=(\d+)", phase):
        for host in map("abcd".index, hosts):
            if field == "signal":
                nodes[host].send_signal(signal.Signals(int(value)))
            else:
                setattr(state.links[host], field, int(value))


def wait_for_load(state: RouterState, bench: subprocess.Popen[bytes]) -> None:
    """Returns once the writers have sent statements throughout one second."""
    busy_count = 0
    while busy_count < 10 and bench.poll() is None:
        packet_count = state.packet_counts[3][0][0][1]
        time.sleep(0.1)
        busy_count = busy_count + 1 if state.packet_counts[3][0][0][1] - packet_count > 5 else 0


def measure_phase(
    phase: str,
    directory: Path,
    state: RouterState,
    nodes: list[subprocess.Popen[bytes]],
    arguments: argparse.Namespace,
) -> dict[str, float]:
    """Returns the counters' rates, and prints the pacing of each second."""
    apply_phase(phase, state, nodes)
    (directory / "phase").write_text(phase)  # For patches that switch a variant at run time.
    start = read_counters(state, nodes)
    pacing = []
    while (remaining_s := start["time_s"] + arguments.phase_s - time.monotonic()) > 0:
        time.sleep(min(1, remaining_s))
        metrics = (
            read_metrics(directory, arguments.pacing_host) if arguments.pacing_host >= 0 else {}
        )
        if "pacing_interval_seconds" in metrics:
            pacing.append(
                "/".join(
                    f"{1e3 * metrics[f'pacing_{name}_seconds']:.1f}"
                    for name in ("interval", "queueing_delay")
                )
            )
    end = read_counters(state, nodes)
    if pacing:
        print(f"[{phase}] interval/delay in ms:", *pacing, flush=True)
    return {name: (end[name] - start[name]) / (end["time_s"] - start["time_s"]) for name in end}


def print_summary(
    report: dict[str, Any], rates_by_step: list[dict[str, float]], arguments: argparse.Namespace
) -> None:
    """Prints medians over each phase's inner seconds, because the phases' times are inexact."""
    print("wrong", report["wrong_count"], "commits/s", report["commits_per_s"])
    print(
        "phase | commit p50/p99 | read-back p50/p99 | packets/s of a: raft, all; of b"
        " | cores: a's node, b and c, all MySQL"
    )
    for index, phase in enumerate(arguments.phases):
        steps = range(index, len(rates_by_step), len(arguments.phases))

        def sum_rates(pattern: str) -> float:
            return statistics.mean(
                sum(rate for name, rate in rates_by_step[step].items() if re.search(pattern, name))
                for step in steps
            )

        def format_latency(name: str) -> str:
            seconds = [
                second
                for step in steps
                for second in islice(
                    report["details"][f"{name}_ms_by_second"],
                    step * arguments.phase_s + 1,
                    (step + 1) * arguments.phase_s - 1,
                )
            ]
            if not seconds:
                return "-"
            return "/".join(
                f"{statistics.median(second[key] for second in seconds):.1f}"
                for key in ("p50", "p99")
            )

        print(
            phase,
            format_latency("commit"),
            format_latency("read_back"),
            " ".join(
                f"{sum_rates(pattern):.0f}"
                for pattern in ("^raft.*s0-a", "^[^c].*s0-a", "^[^c].*s0-b")
            ),
            " ".join(
                f"{sum_rates(pattern) / 1e3:.2f}"
                for pattern in ("s0-a node", "s0-[bc] node", "^cpu.*mysql")
            ),
            sep=" | ",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="is deleted and created")
    parser.add_argument(
        "--launchers", nargs="+", required=True, help="bin/tidemark of all nodes, or of each"
    )
    parser.add_argument("--bench-launcher", required=True)
    parser.add_argument(
        "--bench-options", default="--workload single-row --rate 300 --consumers 40"
    )
    parser.add_argument("--java-options", default="")
    parser.add_argument("--settings", default="{}")
    parser.add_argument("--mysql-options", default="{}")
    parser.add_argument(
        "--pacing-host", type=int, default=1, help="whose pacing to print; -1 for none"
    )
    parser.add_argument("--warmup-s", type=int, default=20)
    parser.add_argument("--phase-s", type=int, default=20)
    parser.add_argument("--rotations", type=int, default=1, help="how often the phases repeat")
    parser.add_argument("phases", nargs="+", help=apply_phase.__doc__)
    arguments = parser.parse_args()
    if len(subprocess.check_output(["ip", "-oneline", "link"]).splitlines()) > 1:
        parser.error("run this script under `unshare --net --mount`")
    directory = arguments.data_directory.resolve()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "nodes", ignore_errors=True)
        state = start_network(stack, directory)
        nodes = start_nodes(stack, directory, arguments)
        apply_phase(arguments.phases[0], state, nodes)
        bench = start_process(
            stack,
            f"{arguments.bench_launcher} bench --client-config {directory}/cluster/client.json"
            f" --json --orders 5000 --key-skew 0.3 --warmup {arguments.warmup_s}s"
            f" --duration {arguments.phase_s * len(arguments.phases) * arguments.rotations}s"
            f" {arguments.bench_options}",
            directory / "bench.json",
        )
        wait_for_load(state, bench)
        time.sleep(arguments.warmup_s - 1)
        rates_by_step = [
            measure_phase(phase, directory, state, nodes, arguments)
            for phase in arguments.phases * arguments.rotations
        ]
        bench.wait()
        print_summary(json.loads((directory / "bench.json").read_text()), rates_by_step, arguments)


if __name__ == "__main__":
    main()
