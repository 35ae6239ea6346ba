#!/usr/bin/env python3
"""Runs `bench` on one shard with limited links, injects a fault and prints one line per second.

It needs root and iproute2, and creates its own network namespace. Arguments that it does not know
go to `bench`. See journal/decisions/overload-recovery.md.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

BASE_PORT = 7300
PORTS_PER_NODE = 5
BINARY_PORT_OFFSET = 2
RAFT_PORT_OFFSET = 3
NODE_COUNT = 3
COORDINATOR = "127.0.0.1:7400"
NAMESPACE_VARIABLE = "TIDEMARK_PARENT_NETWORK_NAMESPACE"


def run_tc(arguments: str) -> str:
    return subprocess.check_output(["tc", *arguments.split()], text=True)


def limit_links(megabytes_per_s: float, queue_ms: int, is_shared: bool) -> None:
    """Limits what each node sends to consumers and to its leader, or what all consumers receive."""
    run_tc("qdisc add dev lo root handle 1: htb")
    for link in range(1, 2 if is_shared else NODE_COUNT + 1):
        rate = f"rate {megabytes_per_s}mbps burst 256k cburst 256k quantum 65536"
        run_tc(f"class add dev lo parent 1: classid 1:{link} htb {rate}")
        queue_bytes = int(megabytes_per_s * 1e3 * queue_ms)
        run_tc(f"qdisc add dev lo parent 1:{link} handle 1{link}: bfifo limit {queue_bytes}")
    for node in range(NODE_COUNT):
        for offset in [BINARY_PORT_OFFSET] + ([] if is_shared else [RAFT_PORT_OFFSET]):
            port = BASE_PORT + node * PORTS_PER_NODE + offset
            match = f"u32 match ip sport {port} 0xffff flowid 1:{1 if is_shared else node + 1}"
            run_tc(f"filter add dev lo parent 1: protocol ip {match}")


def sample_sent_bytes(samples: list[list[int]]) -> None:
    start_time = time.monotonic()
    while True:
        statistics = run_tc("-s class show dev lo")
        counts = sorted(re.findall(r"class htb (\S+).*\n Sent (\d+)", statistics))
        samples.append([int(count) for _, count in counts])
        time.sleep(max(0, start_time + len(samples) - time.monotonic()))


class Scenario:
    """A temporary cluster and its load generators."""

    def __init__(self, options: argparse.Namespace, data_directory: str) -> None:
        self.options = options
        self.data_directory = data_directory
        self.processes: list[subprocess.Popen[str]] = []
        self.start_time = 0.0

    def run_cluster_command(self, *arguments: str) -> str:
        command = [self.options.launcher, "cluster", *arguments, "--data-dir", self.data_directory]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def start_process(self, *arguments: str) -> subprocess.Popen[str]:
        config = ["--client-config", f"{self.data_directory}/client.json"]
        command = [self.options.launcher, *arguments, *config]
        output = subprocess.PIPE if arguments[0] == "bench" else subprocess.DEVNULL
        self.processes.append(subprocess.Popen(command, stdout=output, stderr=output, text=True))
        return self.processes[-1]

    def inject_fault(self, outage_s: float, consumer_pid: int) -> None:
        nodes = json.loads(self.run_cluster_command("status", "--json"))["shards"][0]["nodes"]
        primary, *replicas = sorted(nodes, key=lambda node: str(node["role"]))
        targets = dict(primary=[primary], replica=replicas[:1], replicas=replicas, all=nodes)
        selected = targets.get(self.options.target, [])
        pids = [node.get(key) for node in selected for key in ("pid", "mysql_pid")]
        pids = [pid for pid in pids if pid] or [consumer_pid]
        print(f"The fault starts in second {time.monotonic() - self.start_time:.1f}")
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(outage_s)
        finally:
            for pid in reversed(pids):
                os.kill(pid, signal.SIGKILL if self.options.kill else signal.SIGCONT)
        time.sleep(1)
        self.run_cluster_command("start")
        print(f"All nodes serve in second {time.monotonic() - self.start_time:.1f}")

    def run_load(self, bench_arguments: list[str]) -> tuple[Any, list[list[int]]]:
        """Returns the report, and the bytes that each link had sent at each measured second."""
        bench = self.start_process(
            *f"bench --json --listen {COORDINATOR} --workers 2 --workload single-row".split(),
            *f"--key-skew 0.6 --orders 20000 --warmup {self.options.warmup}s".split(),
            *bench_arguments,
        )
        worker = ["bench-worker", "--coordinator", COORDINATOR, "--role"]
        self.start_process(*worker, "writer")
        threads = ["--consumer-threads", self.options.threads]
        consumer = self.start_process(*worker, "consumer", *threads)
        if not any("Starting the load" in line for line in bench.stderr or []):
            sys.exit("bench ended before it started the load")
        time.sleep(self.options.warmup + 0.5)
        samples: list[list[int]] = []
        threading.Thread(target=sample_sent_bytes, args=[samples], daemon=True).start()
        self.start_time = time.monotonic()
        for outage_s in self.options.outages:
            self.inject_fault(outage_s, consumer.pid)
        return json.loads(bench.communicate()[0]), samples

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
        if self.options.log_directory:
            logs = Path(self.data_directory, "logs")
            shutil.copytree(logs, self.options.log_directory, dirs_exist_ok=True)
        self.run_cluster_command("stop")


def print_report(report: Any, samples: list[list[int]], data_directory: str) -> None:
    print("second  p50_ms  p99_ms  commit_p99_ms  MB/s per link")
    details = report["details"]
    seconds = zip(details["read_back_ms_by_second"], details["commit_ms_by_second"], strict=False)
    for second, (read_back, commit) in enumerate(list(seconds)[: len(samples) - 1]):
        counts = zip(samples[second], samples[second + 1], strict=True)
        rates = " ".join(f"{(end - start) / 1e6:4.0f}" for start, end in counts)
        print(f"{second:6} {read_back['p50']:7.0f} {read_back['p99']:7.0f}", end=" ")
        print(f"{commit['p99']:14.0f}  {rates}")
    print("bytes per event:", round(sum(samples[-1]) / max(1, report["counts"]["events"])))
    logs = "".join(path.read_text() for path in Path(data_directory, "logs").iterdir())
    print("terms:", sorted(set(re.findall(r"is primary: leader of term (\d+)", logs))))
    print("wrong_count:", report["wrong_count"], report["counts"], details["read_backs_by_node"])


def main() -> None:
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault(NAMESPACE_VARIABLE, namespace) == namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--launcher", default=Path(__file__).parents[2] / "bin/tidemark")
    parser.add_argument("--link", type=float, help="MB/s per node")
    parser.add_argument("--queue-ms", type=int, default=50, help="the length of a link's queue")
    parser.add_argument("--mtu", default="60000")
    parser.add_argument("--shared-link", action="store_true", help="limit the consumers instead")
    parser.add_argument("--target", choices=["primary", "replica", "replicas", "all", "consumers"])
    parser.add_argument("--kill", action="store_true", help="kill and restart after the pause")
    parser.add_argument("--outages", type=float, nargs="*", default=[], help="seconds each")
    parser.add_argument("--warmup", type=int, default=10, help="seconds")
    parser.add_argument("--threads", default="6", help="the consumers' I/O threads")
    parser.add_argument("--log-directory", help="receives the nodes' logs")
    options, bench_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", options.mtu], check=True)
    route = "ip route replace local 127.0.0.1 dev lo table local congctl cubic"
    subprocess.run(route.split(), check=True)
    if options.link:
        limit_links(options.link, options.queue_ms, options.shared_link)
    with tempfile.TemporaryDirectory() as data_directory:
        scenario = Scenario(options, data_directory)
        try:
            scenario.run_cluster_command("start", "--base-port", str(BASE_PORT))
            print_report(*scenario.run_load(bench_arguments), data_directory)
        finally:
            scenario.stop_processes()


if __name__ == "__main__":
    main()
