#!/usr/bin/env python3
"""Runs `bench` on one shard while the cores of its nodes are withheld at random times.

Usage, as root on 16 cores under `unshare --net --mount`: see --help. Each node gets four cores.
A phase such as `a.steal=40 bc.steal=10` sets the withheld percentage. A guest cannot see which of
its cores is withheld, so each thread is pinned to a random core, which changes ten times a second.
See journal/decisions/starved-commits.md.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import shutil
import statistics
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent.with_name("link-pacing")))
import run_shard  # noqa: E402

MEAN_PERIOD_S = 0.01
PIN_INTERVAL_S = 0.1
NODE_CORE_COUNT = 4
NETWORK = "abcd.delay_us=400 abcd.jitter_us=100"


def list_threads(pid: int) -> list[tuple[str, Path]]:
    """Returns the threads of a node and of its MySQL."""
    threads = [("java", path) for path in Path(f"/proc/{pid}/task").iterdir()]
    for _, path in list(threads):
        with suppress(OSError):
            for child in (path / "children").read_text().split():
                threads += [("mysql", task) for task in Path(f"/proc/{child}/task").iterdir()]
    return threads


def withhold_core(core: int, share: Any) -> None:
    random.seed()
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        end_s = time.monotonic() + random.expovariate(1) * MEAN_PERIOD_S * share.value
        while time.monotonic() < end_s:
            pass
        time.sleep(random.expovariate(1) * MEAN_PERIOD_S * (1 - share.value))


def pin_threads(pid: int, cores: list[int], share: Any) -> None:
    while True:
        for _, path in list_threads(pid):
            with suppress(OSError):
                allowed_cores = [random.choice(cores)] if share.value else cores
                os.sched_setaffinity(int(path.name), allowed_cores)
        time.sleep(PIN_INTERVAL_S)


def start_helper(stack: ExitStack, *target: Any) -> None:
    process = multiprocessing.Process(target=target[0], args=target[1:])
    process.start()
    stack.callback(process.kill)


def read_counters(directory: Path, pids: list[int]) -> Counter[str]:
    """Returns each node's metrics, and the CPU time and wake-ups of each kind of its threads."""
    counters: Counter[str] = Counter(time_ns=time.monotonic_ns())
    for host, pid in enumerate(pids):
        for program, path in list_threads(pid):
            with suppress(OSError):
                name = re.sub(r"[-#\d\s]+$", "", (path / "comm").read_text())
                cpu_ns, _, run_count = map(int, (path / "schedstat").read_text().split())
                counters.update({f"{host} {program}": cpu_ns, f"{host} cpu {name}": cpu_ns})
                counters[f"{host} runs {name}"] += run_count
        for name, value in run_shard.read_metrics(directory, host).items():
            if name.endswith(("_count", "_sum", "_total")):
                counters[f"{host} {name}"] = round(value * 1e6)
    return counters


def format_phase(totals: Counter[str], report: dict[str, Any], seconds: list[int]) -> str:
    def format_latency(name: str) -> str:
        rows = [report["details"][f"{name}_ms_by_second"][second] for second in seconds]
        return "/".join(
            f"{statistics.median(row[key] for row in rows):.1f}" for key in ("p50", "p99")
        )

    def format_cores(host: int) -> str:
        times_ns = (totals[f"{host} {program}"] for program in ("java", "mysql"))
        return "+".join(f"{time_ns / totals['time_ns']:.2f}" for time_ns in times_ns)

    entry_count = max(1, totals["0 capture_acknowledgment_seconds_count"])
    commit_count = max(1, totals["0 commit_latency_seconds_count"])
    return (
        f"{format_latency('commit')} {format_latency('read_back')}"
        f" a {format_cores(0)} b {format_cores(1)} tx/entry {commit_count / entry_count:.1f}"
        f" round {1e3 * totals['0 capture_acknowledgment_seconds_sum'] / entry_count:.1f}"
        f" held {1e3 * totals['0 flow_control_delay_seconds_total'] / totals['time_ns']:.2f}"
    )


def format_threads(totals: Counter[str], host: int) -> str:
    prefix = f"{host} cpu "
    names = [key.removeprefix(prefix) for key, _ in totals.most_common() if key.startswith(prefix)]
    return ", ".join(
        f"{name} {totals[prefix + name] / totals['time_ns']:.2f}"
        f"/{totals[f'{host} runs {name}'] * 1e9 / totals['time_ns']:.0f}"
        for name in names[:12]
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="is deleted and created")
    parser.add_argument("--launchers", nargs="+", required=True, help="bin/tidemark")
    parser.add_argument("--rate", type=int, default=1458)
    parser.add_argument("--java-options", default="-Xms1g -XX:ActiveProcessorCount=4")
    parser.add_argument("--settings", default="{role: {slow_primary_timeout: 0s}}")
    parser.add_argument("--mysql-options", default="{}")
    parser.add_argument("--warmup-s", type=int, default=20)
    parser.add_argument("--phase-s", type=int, default=6)
    parser.add_argument("--print-threads", action="store_true", help="cores and wake-ups a second")
    parser.add_argument("phases", nargs="+")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    directory = arguments.data_directory.resolve()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "nodes", ignore_errors=True)
        os.sched_setaffinity(0, cores[3 * NODE_CORE_COUNT:])
        state = run_shard.start_network(stack, directory)
        os.sched_setaffinity(0, cores)
        nodes = run_shard.start_nodes(stack, directory, arguments)
        os.sched_setaffinity(0, cores[3 * NODE_CORE_COUNT:])
        shares = [multiprocessing.RawValue("d", 0) for _ in nodes]
        for host, node in enumerate(nodes):
            node_cores = cores[host * NODE_CORE_COUNT:(host + 1) * NODE_CORE_COUNT]
            start_helper(stack, pin_threads, node.pid, node_cores, shares[host])
            for core in node_cores:
                start_helper(stack, withhold_core, core, shares[host])
        run_shard.apply_phase(NETWORK, state, nodes)
        bench = run_shard.start_process(
            stack,
            f"{arguments.launchers[0]} bench --client-config {directory}/cluster/client.json --json"
            f" --workload single-row --orders 5000 --key-skew 0.3 --rate {arguments.rate}"
            f" --consumers 4 --warmup {arguments.warmup_s}s"
            f" --duration {arguments.phase_s * len(arguments.phases)}s",
            directory / "bench.json",
        )
        run_shard.wait_for_load(state, bench)
        end_s = time.monotonic() + arguments.warmup_s - 1
        pids = [node.pid for node in nodes]
        read_counters(directory, pids)
        time.sleep(end_s - time.monotonic())
        totals = []
        for phase in arguments.phases:
            for hosts, percentage in re.findall(r"([a-c]+)\.steal=(\d+)", phase):
                for host in map("abc".index, hosts):
                    shares[host].value = int(percentage) / 100
            run_shard.apply_phase(re.sub(r"\w+\.steal=\d+", "", phase), state, nodes)
            (directory / "phase").write_text(phase)  # For patches that switch a variant.
            start = read_counters(directory, pids)
            end_s += arguments.phase_s
            time.sleep(max(0, end_s - time.monotonic() - 0.3))
            totals.append(read_counters(directory, pids) - start)
        for share in shares:
            share.value = 0
        bench.wait()
        report = json.loads((directory / "bench.json").read_text())
    if arguments.print_threads:
        print(*(format_threads(totals[0], host) for host in (0, 1)), sep="\n")
    print("wrong", report["wrong_count"], "; phase | commit, read-back p50/p99; cores; ms")
    for index, phase in enumerate(arguments.phases):
        seconds = range(index * arguments.phase_s + 1, (index + 1) * arguments.phase_s - 1)
        print(phase, "|", format_phase(totals[index], report, list(seconds)))


if __name__ == "__main__":
    main()
