#!/usr/bin/env python3
"""Runs `bench` with TLS on one shard whose replicas are short of CPU time.

The defaults need 24 cores.
Each column of the output covers --step seconds, from the start of `bench`.
"""

import argparse
import json
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE
from typing import Any

NODE_IDS = ("s0-a", "s0-b", "s0-c")
RESTART_DELAY_S = 15
Sample = dict[str, float]


def pause_randomly(pid: int, share: float, done: threading.Event) -> None:
    pause_s = 0.02
    while share and not done.wait(random.expovariate(share / (1 - share) / pause_s)):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(random.expovariate(1 / pause_s))
        os.kill(pid, signal.SIGCONT)


def take_sample(config: dict[str, Any], index: int, pid: int) -> Sample:
    """Returns a node's metrics without their labels, and the CPU seconds by thread name."""
    request = urllib.request.Request(
        config["shards"][0]["nodes"][index]["http_url"] + "/metrics",
        headers={"Authorization": f"Bearer {config['api_key']}"},
    )
    context = ssl.create_default_context(cadata=config["ca_certificate"])
    with urllib.request.urlopen(request, timeout=20, context=context) as response:
        text = response.read().decode()
    values: Sample = {"time": time.monotonic()}
    for name, value in re.findall(r"(?m)^tidemark_(\w+)(?:\{.*})? (\S+)$", text):
        values[name] = values.get(name, 0) + float(value)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name = "cpu " + re.sub(r"[\d#-]+", "", (task / "comm").read_text().strip())
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            values[name] = values.get(name, 0) + seconds
    return values


def print_samples(samples: list[Sample]) -> None:
    def print_rates(label: str, name: str, unit: float) -> None:
        rates = (
            (end.get(name, 0) - start.get(name, 0)) / (end["time"] - start["time"]) / unit
            for start, end in zip(samples, samples[1:])
        )
        print(label, *(f"{rate:.0f}" for rate in rates))

    def print_gauges(label: str, name: str, unit: float) -> None:
        print(label, *(f"{sample.get(name, 0) / unit:.0f}" for sample in samples[1:]))

    print_rates("kevents/s", "binary_events_total", 1e3)
    print_rates("kflushes/s", "binary_flushes_total", 1e3)
    print_rates("kreplayed/s", "stream_replayed_events_total", 1e3)
    print_gauges("subscribers", "binary_subscriptions", 1)
    print_gauges("behind", "key_catch_up_subscriptions", 1)
    print_gauges("limit MB/s", "admission_rate_limit_bytes", 1e6)
    print_gauges("interval ms", "pacing_interval_seconds", 1e-3)
    seconds = Counter({name: value for name, value in samples[-1].items() if "cpu " in name})
    for name, _ in seconds.most_common(4):
        print_rates(f"{name} %", name, 0.01)


def starve_replicas(options: argparse.Namespace, config: dict[str, Any], nodes: list[int]) -> None:
    done = threading.Event()
    for pid in nodes[1:]:
        threading.Thread(target=pause_randomly, args=(pid, options.pause_share, done)).start()
    try:
        samples = [take_sample(config, 1, nodes[1])]
        for _ in range(options.duration // options.step):
            time.sleep(options.step)
            samples.append(take_sample(config, 1, nodes[1]))
    finally:
        done.set()
    print_samples(samples)


def measure(options: argparse.Namespace, directory: Path, nodes: list[int]) -> None:
    launcher = options.checkout.resolve() / "bin/tidemark"
    # Nodes on a loopback address would use neither TLS nor compression.
    (directory / "hosts").write_text(" ".join([socket.gethostname()] * 3))
    command: list[str | Path] = [launcher, "cluster", "init", "--hosts", directory / "hosts"]
    command += ["--output-dir", directory / "cluster", "--node-data-dir", directory / "data"]
    command += ["--mysql-port", str(options.port), "--http-port", str(options.port + 1)]
    subprocess.run(command, check=True, capture_output=True)
    os.environ["TIDEMARK_CLIENT_CONFIG"] = str(directory / "cluster/client.json")
    config = json.loads((directory / "cluster/client.json").read_text())
    os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-XX:ActiveProcessorCount=4 -Xms1300m -Xmx4g"
    cores = sorted(os.sched_getaffinity(0))

    def start_node(index: int) -> int:
        node_id = NODE_IDS[index]
        first = options.primary_cores + options.replica_cores * (index - 1) if index else 0
        own_cores = cores[first:][:options.replica_cores if index else options.primary_cores]
        command: list[str | Path]
        command = ["taskset", "-c", ",".join(map(str, own_cores)), launcher, "node"]
        command += ["--config", directory / "cluster/cluster.yaml", "--node-id", node_id]
        with open(directory / f"{node_id}.log", "w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log).pid

    def wait_for_replicas() -> None:
        for _ in range(60):
            status = subprocess.run([launcher, "status", "--json"], capture_output=True, text=True)
            if status.stdout.count('"replica"') == 2 and not status.returncode:
                return

    def restart_replicas() -> None:
        start_time = time.monotonic()
        time.sleep(RESTART_DELAY_S)
        for index in (2, 1):
            print(f"SIGTERM to {NODE_IDS[index]} in second {time.monotonic() - start_time:.0f}")
            os.kill(nodes[index], signal.SIGTERM)
            os.waitpid(nodes[index], 0)
            nodes[index] = start_node(index)
            wait_for_replicas()

    nodes.extend(map(start_node, range(len(NODE_IDS))))
    os.sched_setaffinity(0, cores[options.primary_cores + 2 * options.replica_cores:])
    wait_for_replicas()
    subprocess.run([launcher, "switchover", "--shard", "0", "--to", "s0-a"], capture_output=True)
    command = [launcher, "bench", "--client-config", directory / "cluster/client.json", "--json"]
    command += "--workload single-row --key-skew 0.6 --orders 20000 --warmup 1s".split()
    command += ["--consumers", str(options.consumers), "--duration", f"{options.duration}s"]
    command += ["--rate", str(options.rate)]
    bench = subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True)
    assert bench.stderr is not None
    next(line for line in bench.stderr if "Starting the load" in line)
    if options.restart:
        restart_replicas()
    else:
        starve_replicas(options, config, nodes)
    report = json.loads(bench.communicate()[0])
    for phase in ("read_back", "commit"):
        seconds = report["details"].get(f"{phase}_ms_by_second", [])[options.step - 1::options.step]
        print(phase, *(f"{second['p50']:.0f}/{second['p99']:.0f}" for second in seconds))
    print(f"wrong {report['wrong_count']}, on the primary {report['counts']['primary_reads']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="the built checkout whose programs run")
    parser.add_argument("--pause-share", type=float, default=0.2, help="of each replica's time")
    parser.add_argument("--restart", action="store_true", help="both replicas, without pauses")
    defaults = {"replica-cores": 2, "consumers": 300, "duration": 36, "step": 3, "port": 7300}
    defaults |= {"primary-cores": 4, "rate": 1458}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    nodes: list[int] = []
    with tempfile.TemporaryDirectory() as directory:
        try:
            measure(options, Path(directory), nodes)
        finally:
            for pid in nodes:
                command = ["ps", "-o", "pid=", "--ppid", str(pid)]
                for child in [pid, *map(int, subprocess.run(command, stdout=PIPE).stdout.split())]:
                    os.kill(child, signal.SIGKILL)
                os.waitpid(pid, 0)
            time.sleep(1)


if __name__ == "__main__":
    main()
