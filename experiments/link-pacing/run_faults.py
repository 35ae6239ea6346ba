#!/usr/bin/env python3
"""Injects faults into the shard of run_shard.py under load, and prints one line per second.

Needs root. Start it with `unshare --net --mount`. See journal/decisions/lost-zone.md.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import run_shard

STALL_PERIOD_S = 0.1


class Shard:
    """The three nodes, and the faults that a step can name."""

    def __init__(self, stack: ExitStack, directory: Path, arguments: argparse.Namespace) -> None:
        self.stack = stack
        self.directory = directory
        self.launcher = arguments.launchers[0]
        self.java_options = arguments.java_options
        if arguments.cores:
            arguments.launchers = [
                write_pinned_launcher(directory / f"launcher-{index}", self.launcher, cores)
                for index, cores in enumerate(arguments.cores)
            ]
            self.launcher = arguments.launchers[3]
        self.nodes = run_shard.start_nodes(stack, directory, arguments)
        self.client_option = ["--client-config", f"{directory}/cluster/client.json"]
        status = json.loads(subprocess.check_output(self.get_command("status", "--json")))
        roles = [node["role"] for node in status["shards"][0]["nodes"]]
        self.hosts = sorted(range(3), key=lambda host: str(roles[host]))

    def get_command(self, *arguments: str) -> list[str]:
        return [self.launcher, *arguments, *self.client_option]

    def list_pids(self, host: int) -> list[int]:
        pid = self.nodes[host].pid
        paths = Path(f"/proc/{pid}").glob("task/*/children")
        return [pid, *(int(child) for path in paths for child in path.read_text().split())]

    def start_node(self, host: int) -> None:
        """Starts the node again once it has ended."""
        self.nodes[host].wait()
        self.nodes[host] = run_shard.start_process(
            self.stack,
            " ".join(map(str, self.nodes[host].args)),  # type: ignore[arg-type]
            self.directory / f"{run_shard.NODE_IDS[host]}-{time.time():.0f}.log",
            TIDEMARK_NODE_JAVA_OPTS=f"-Xmx2g {self.java_options}",
        )

    def run_rolling_restart(self) -> None:
        for host, node_id in enumerate(run_shard.NODE_IDS):
            (self.directory / f"{node_id}.pid").write_text(str(self.nodes[host].pid))
            threading.Thread(target=self.start_node, args=(host,), daemon=True).start()
        script = f"date +%M:%S.%3N >&2; kill $(cat {self.directory}/{{node}}.pid)"
        subprocess.run([*self.get_command("rolling-restart"), "--", "sh", "-c", script])

    def run_step(self, start_s: float, step: str) -> None:
        """Runs SECOND:FAULT:NODE[:SECONDS[:SHARE]]. Node 0 is the first primary.

        `freeze` stops the node and its MySQL, and then kills and restarts them. `stall` stops them
        for SHARE of the time. `restart` sends SIGTERM. `switchover` makes the node the primary.
        `rolling-restart` runs that command, and ignores NODE.
        """
        second, fault, node, *options = step.split(":")
        host = self.hosts[int(node)]
        time.sleep(max(0, start_s + float(second) - time.monotonic()))
        print(f"{step} at {time.time() % 3600 // 60:.0f}:{time.time() % 60:.3f}", flush=True)
        pids = self.list_pids(host)
        if fault == "freeze":
            send_signal(pids, signal.SIGSTOP)
            time.sleep(float(options[0]))
            send_signal(pids, signal.SIGKILL)
        elif fault == "restart":
            self.nodes[host].terminate()
        elif fault == "stall":
            end_s = time.monotonic() + float(options[0])
            while time.monotonic() < end_s:
                send_signal(pids, signal.SIGSTOP)
                time.sleep(STALL_PERIOD_S * float(options[1]))
                send_signal(pids, signal.SIGCONT)
                time.sleep(STALL_PERIOD_S * (1 - float(options[1])))
        elif fault == "rolling-restart":
            self.run_rolling_restart()
        else:
            target = ["--shard", "0", "--to", run_shard.NODE_IDS[host]]
            subprocess.run(self.get_command("switchover", *target))
        if fault in ("freeze", "restart"):
            self.start_node(host)


def write_pinned_launcher(path: Path, launcher: str, cores: str) -> str:
    path.write_text(f'#!/bin/sh\nexec taskset -c {cores} {launcher} "$@"\n')
    path.chmod(0o755)
    return str(path)


def send_signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def sample_metrics(directory: Path, host: int, start_s: float, samples: dict[int, str]) -> None:
    """Records the node's apply backlog in seconds, and its limit on commits."""
    while True:
        time.sleep(1 - (time.monotonic() - start_s) % 1)
        second = round(time.monotonic() - start_s)
        if metrics := run_shard.read_metrics(directory, host):
            limit = metrics["flow_control_rate_limit"]
            samples[second] = f"{metrics['apply_backlog_seconds']:.1f}" + (
                f"/{limit:.0f}" if limit < float("inf") else ""
            )


def print_report(report: dict[str, Any], samples: list[dict[int, str]]) -> None:
    print("second | commit p50 p99 max | read-back p50 p99 | backlog/limit of nodes 0, 1, 2")
    commits = report["details"]["commit_ms_by_second"]
    read_backs = report["details"]["read_back_ms_by_second"]
    for second, (commit, read_back) in enumerate(zip(commits, read_backs)):
        print(
            f"{second:3} | {commit['p50']:.0f} {commit['p99']:.0f} {commit['max']:.0f}",
            f"| {read_back['p50']:.0f} {read_back['p99']:.0f} |",
            *(values.get(second, "-") for values in samples),
        )
    for name, seconds in (("commit", commits), ("read-back", read_backs)):
        baseline_ms = statistics.median(second["p99"] for second in seconds[:5])
        slow_seconds = [
            f"{index}:{second['p99']:.0f}"
            for index, second in enumerate(seconds)
            if second["p99"] > 2 * baseline_ms
        ]
        print(f"{name} p99 {baseline_ms:.0f} at first, and above twice that in", *slow_seconds)
    print("median commit p50", statistics.median(second["p50"] for second in commits))
    counts = {name: count for name, count in report["counts"].items() if count}
    print("wrong", report["wrong_count"], counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="is deleted and created")
    parser.add_argument("--launchers", nargs=1, required=True, help="bin/tidemark")
    parser.add_argument("--cores", nargs=4, help="the core lists of the three nodes and of bench")
    parser.add_argument("--bench-options", default="--rate 1458 --consumers 6")
    parser.add_argument("--links", default="abcd.delay_us=600 abcd.jitter_us=150")
    parser.add_argument("--java-options", default="")
    parser.add_argument("--settings", default="{}")
    parser.add_argument("--mysql-options", default="{}")
    parser.add_argument("--warmup-s", type=int, default=20)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("steps", nargs="*", help=Shard.run_step.__doc__)
    arguments = parser.parse_args()
    if len(subprocess.check_output(["ip", "-oneline", "link"]).splitlines()) > 1:
        parser.error("run this script under `unshare --net --mount`")
    directory = arguments.data_directory.resolve()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "nodes", ignore_errors=True)
        state = run_shard.start_network(stack, directory)
        shard = Shard(stack, directory, arguments)
        run_shard.apply_phase(arguments.links, state, shard.nodes)
        bench = run_shard.start_process(
            stack,
            " ".join(shard.get_command("bench", "--json", "--workload", "single-row"))
            + f" --orders 20000 --key-skew 0.6 --writers 128 --warmup {arguments.warmup_s}s"
            + f" --duration {arguments.duration_s}s {arguments.bench_options}",
            directory / "bench.json",
        )
        bench_log = directory / "bench.err"
        while bench.poll() is None and "Starting the load" not in bench_log.read_text():
            time.sleep(0.02)
        start_s = time.monotonic() + arguments.warmup_s + 0.5
        samples: list[dict[int, str]] = [{} for _ in shard.hosts]
        for host, values in zip(shard.hosts, samples):
            sampling = (directory, host, start_s, values)
            threading.Thread(target=sample_metrics, args=sampling, daemon=True).start()
        for step in arguments.steps:
            threading.Thread(target=shard.run_step, args=(start_s, step), daemon=True).start()
        bench.wait()
        print_report(json.loads((directory / "bench.json").read_text()), samples)


if __name__ == "__main__":
    main()
