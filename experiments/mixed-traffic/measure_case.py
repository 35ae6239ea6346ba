#!/usr/bin/env python3
"""Runs the checkout's `bench` on a temporary shard, and prints latencies and each thread's cores.

Run it in a checkout's root. Arguments that it does not know go to `bench`.
"""

import argparse
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

TIDEMARK = "bin/tidemark"
RATE_PATTERN = re.compile(r"tidemark_(read|stream_replayed|binary_flushes|flow|admission_back)")
MIN_LISTED_CORES = 0.1


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--base-port", type=int, default=7300)
    parser.add_argument("--gateways", type=int, default=0)
    parser.add_argument("--gateway-cores", type=int, default=4, help="each has its own")
    parser.add_argument("--gateway-options", default="-Xmx2g", help="for the JVM")
    parser.add_argument("--gateway-settings", default="{}", help="as YAML")
    parser.add_argument("--settings", help="the settings section, as YAML")
    parser.add_argument("--buffer-pool", help="innodb_buffer_pool_size")
    parser.add_argument("--warmup-s", type=int, default=15)
    parser.add_argument("--duration-s", type=int, default=10)
    parser.add_argument("--kill-primary-s", type=int, help="seconds into the measured time")
    return parser.parse_known_args()


def run_cluster_command(directory: Path, *arguments: str) -> str:
    command = [TIDEMARK, "cluster", *arguments, "--data-dir", str(directory)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def start_cluster(directory: Path, options: argparse.Namespace) -> None:
    run_cluster_command(directory, "start", "--base-port", str(options.base_port))
    if options.settings or options.buffer_pool:
        run_cluster_command(directory, "stop")
        file = directory / "cluster.yaml"
        text = re.sub(r"(?m)^settings:.*\n", "", file.read_text())
        if options.buffer_pool:
            text = re.sub(r"(innodb_buffer_pool_size:).*", rf"\1 {options.buffer_pool}", text)
        file.write_text(f"{text}settings: {options.settings or '{}'}\n")
        run_cluster_command(directory, "start", "--base-port", str(options.base_port))


def list_gateway_ports(options: argparse.Namespace) -> list[int]:
    return [options.base_port + 20 + 2 * index for index in range(options.gateways)]


def list_nodes(status: Any) -> list[dict[str, Any]]:
    if isinstance(status, dict) and "mysql_pid" in status:
        return [status]
    children = status.values() if isinstance(status, dict) else status
    is_container = isinstance(status, (dict, list))
    return [node for child in children for node in list_nodes(child)] if is_container else []


def read_thread_times(roles_by_pid: dict[int, str]) -> Counter[tuple[str, str]]:
    """Returns the CPU nanoseconds by role and by thread name without digits."""
    times_ns: Counter[tuple[str, str]] = Counter()
    for pid, role in roles_by_pid.items():
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):
                name = re.sub(r"\d+|tidemark-", "", (thread / "comm").read_text().strip())
                times_ns[role, name] += int((thread / "schedstat").read_text().split()[0])
    return times_ns


def sample_gauges(url: str, api_key: str, samples: list[str], end: threading.Event) -> None:
    """Appends a server's subscription count every 3 s, with its rate limit in MB/s if any."""
    request = urllib.request.Request(f"{url}/metrics",
                                     headers={"Authorization": f"Bearer {api_key}"})
    while not end.wait(3):
        with suppress(OSError), urllib.request.urlopen(request, timeout=2) as response:
            gauges = dict(re.findall(r"(?m)^tidemark_(\w+) (\S+)$", response.read().decode()))
            limit_mb = float(gauges["admission_rate_limit_bytes"]) / 1e6
            suffix = "" if math.isinf(limit_mb) else f"@{limit_mb:.0f}"
            samples.append(f"{float(gauges['binary_subscriptions']):.0f}{suffix}")


def print_report(report: dict[str, Any], cores: dict[tuple[str, str], float]) -> None:
    for name in ("commit", "event", "read_back", "cold_read", "job_read_back", "catch_up"):
        if (latencies := report[f"{name}_ms"])["count"]:
            print(name, "/".join(f"{latencies[key]:.0f}" for key in ("p50", "p99", "max")), end=" ")
    print(f"catch-up/s {report['catch_up_events_per_s']:.0f} hits {report['hit_rate']:.3f}", end="")
    print(f" B {report['bytes_per_read_back']:.0f} steal {report['steal_cores']}", end="")
    print(f" read-backs/s {report['read_backs_per_s']:.0f}", end="")
    print(" wrong", report["wrong_count"], report["warning"])
    for name in ("commit", "read_back"):
        seconds = report["details"][f"{name}_ms_by_second"]
        print(name, "p99s", ",".join(f"{second['p99']:.0f}" for second in seconds))
    rates = report["details"]["server_rates_per_s"].items()
    print(*(f"{re.sub('tidemark_|_total', '', name)} {rate:.0f}" for name, rate in rates
            if RATE_PATTERN.match(name) and rate >= 0.5 and "latency" not in name))
    for role in sorted({role for role, _ in cores}):
        threads = sorted(((used, key[1]) for key, used in cores.items() if key[0] == role))[::-1]
        listed = (f"{name} {used:.1f}" for used, name in threads if used >= MIN_LISTED_CORES)
        print(f"{role} {sum(used for used, _ in threads):.1f}:", *listed)


def run_bench(directory: Path, options: argparse.Namespace, bench_arguments: list[str],
              gateways: list[subprocess.Popen[bytes]]) -> None:
    nodes = list_nodes(json.loads(run_cluster_command(directory, "status", "--json")))
    log = directory / "bench.log"
    with log.open("w") as errors:
        bench = subprocess.Popen(
            [TIDEMARK, "bench", "--client-config", str(directory / "client.json"), "--json",
             f"--warmup={options.warmup_s}s", f"--duration={options.duration_s}s",
             *bench_arguments], stdout=subprocess.PIPE, stderr=errors)
    roles_by_pid = {bench.pid: "bench"} | {gateway.pid: "gateways" for gateway in gateways}
    for node in nodes:
        roles_by_pid[node["pid"]] = f"{node['role']}-{node['id']}"
        roles_by_pid[node["mysql_pid"]] = f"{node['role']}-mysql"
    while "Starting the load" not in log.read_text() and bench.poll() is None:
        time.sleep(0.1)
    config = json.loads((directory / "client.json").read_text())
    replica_ids = {node["id"] for node in nodes if node["role"] == "replica"}
    urls = [f"http://127.0.0.1:{port + 1}" for port in list_gateway_ports(options)] + [
        node["http_url"] for node in config["shards"][0]["nodes"] if node["id"] in replica_ids]
    samples_by_url: dict[str, list[str]] = {url: [] for url in urls}
    end = threading.Event()
    for url, samples in samples_by_url.items():
        threading.Thread(target=sample_gauges, args=(url, config["api_key"], samples, end),
                         daemon=True).start()
    time.sleep(options.warmup_s)
    print("Measuring", roles_by_pid, file=sys.stderr, flush=True)
    start_times_ns = read_thread_times(roles_by_pid)
    if options.kill_primary_s is not None:
        time.sleep(options.kill_primary_s)
        for pid, role in roles_by_pid.items():
            if role.startswith("primary"):
                os.kill(pid, signal.SIGKILL)
    time.sleep(options.duration_s - (options.kill_primary_s or 0))
    used_ns = read_thread_times(roles_by_pid) - start_times_ns
    end.set()
    for samples in samples_by_url.values():
        print("subscriptions@limit", *samples)
    if options.kill_primary_s is not None:
        run_cluster_command(directory, "start", "--base-port", str(options.base_port))
    output = bench.communicate()[0]
    if bench.returncode:
        print(log.read_text()[-400:])
    cores = {key: time_ns / 1e9 / options.duration_s for key, time_ns in used_ns.items()}
    print_report(json.loads(output.splitlines()[-1]), cores)


def start_gateway(directory: Path, port: int, cores: list[int],
                  jvm_options: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        ["taskset", "--cpu-list", ",".join(map(str, cores)),
         TIDEMARK, "gateway", "--listen", f"127.0.0.1:{port}", "--http-port", str(port + 1),
         "--shards", "all", "--client-config", str(directory / "client.json"),
         "--settings", str(directory / "gateway.yaml")],
        env={**os.environ, "TIDEMARK_NODE_JAVA_OPTS": jvm_options},
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def main() -> None:
    options, bench_arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    cores_by_port = {port: [cores.pop() for _ in range(options.gateway_cores)]
                     for port in list_gateway_ports(options)}
    os.sched_setaffinity(0, cores)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        gateways: list[subprocess.Popen[bytes]] = []
        try:
            start_cluster(directory, options)
            (directory / "gateway.yaml").write_text(options.gateway_settings)
            for port, gateway_cores in cores_by_port.items():
                gateways.append(
                    start_gateway(directory, port, gateway_cores, options.gateway_options))
            run_bench(directory, options, bench_arguments, gateways)
        finally:
            for gateway in gateways:
                gateway.kill()
                gateway.wait()
            run_cluster_command(directory, "stop")


if __name__ == "__main__":
    main()
