#!/usr/bin/env python3
"""Prints where the time went in each run of fleet.py.

Usage: report.py BUNDLE RESULT_DIRECTORY [NAME_PATTERN]

RESULT_DIRECTORY has each machine's output in a directory named after its host.
"""

import json
import lzma
import re
import sys
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from layout import Layout, load_layout

LOAD_START_DELAY_S = 0.5
TICKS_PER_SECOND = 100
SLOWEST_COUNT = 3


@dataclass
class Usage:
    """One machine's mean rates, and its round trips to one node."""

    rates: dict[str, float]
    round_trips_ms: list[float]

    def describe(self) -> str:
        names = ("MB/s out", "kpackets/s", "idle", "steal")
        rates = ", ".join(f"{name} {self.rates[name]:.3g}" for name in names)
        return f"{rates}, round trip {format_percentiles(self.round_trips_ms, 0.5, 0.99)}"


def read_output(path: Path) -> str:
    if path.exists():
        return path.read_text(errors="replace")
    packed = Path(f"{path}.xz")
    return lzma.decompress(packed.read_bytes()).decode(errors="replace") if packed.exists() else ""


def format_percentiles(values: Iterable[float], *fractions: float) -> str:
    ordered = sorted(values)
    if not ordered:
        return "-"
    indexes = (min(len(ordered) - 1, int(fraction * len(ordered))) for fraction in fractions)
    return " / ".join(f"{round(ordered[index], 2):g}" for index in indexes)


def compute_usage(samples: list[dict[str, Any]]) -> Usage:
    first, last = samples[0], samples[-1]
    duration_s = last["time"] - first["time"]

    def compute_rates(before: list[int], after: list[int]) -> list[float]:
        return [(end - start) / duration_s for start, end in zip(before, after)]

    cpu = [rate / TICKS_PER_SECOND for rate in compute_rates(first["cpu"], last["cpu"])]
    rates = {
        name: (last["processes"].get(name, 0) - first["processes"].get(name, 0))
        / TICKS_PER_SECOND
        / duration_s
        for name in ("java", "mysqld")
    }
    idle, steal = cpu[3] + cpu[4], cpu[7]
    # The busiest interface, because a tunnel's packets pass two.
    bytes_in, packets_in, bytes_out, packets_out = max(
        (compute_rates(values, last["net"][name]) for name, values in first["net"].items()),
        key=lambda values: values[1] + values[3],
    )
    rates |= {
        "other": sum(cpu) - idle - steal - sum(rates.values()),
        "idle": idle,
        "steal": steal,
        "disk busy %": (last["disk_busy_ms"] - first["disk_busy_ms"]) / 10 / duration_s,
        "MB/s in": bytes_in / 1e6,
        "MB/s out": bytes_out / 1e6,
        "kpackets/s": (packets_in + packets_out) / 1e3,
        "retransmits/s": (last["retransmits"] - first["retransmits"]) / duration_s,
    }
    return Usage(rates, [value / 10 for sample in samples[1:] for value in sample["round_trips"]])


def load_usages(results: Path, start_s: float, end_s: float) -> dict[str, Usage]:
    usages = {}
    for directory in results.iterdir():
        lines = read_output(directory / "samples.txt").splitlines()
        samples = (json.loads(line) for line in lines if line.endswith("}"))
        window = [sample for sample in samples if start_s <= sample["time"] <= end_s]
        if len(window) >= 2:
            usages[directory.name] = compute_usage(window)
    return usages


def print_machines(layout: Layout, usages: dict[str, Usage]) -> None:
    for role, hosts in (
        ("seeds", [hosts[0] for hosts in layout.shards]),
        ("other nodes", [host for hosts in layout.shards for host in hosts[1:]]),
        ("gateways", layout.gateways),
        ("writers", layout.writers),
        ("consumers", layout.consumers),
    ):
        if machines := [usages[host] for host in hosts if host in usages]:
            columns = "; ".join(
                f"{name} {format_percentiles((usage.rates[name] for usage in machines), 0.5, 1)}"
                for name in machines[0].rates
            )
            round_trips = (value for usage in machines for value in usage.round_trips_ms)
            print(f"  {role} (median / highest): {columns}; round trip p50 / p99", end=" ")
            print(format_percentiles(round_trips, 0.5, 0.99))


def print_latencies(report: dict[str, Any]) -> None:
    print(
        f"  {report['commits_per_s']:.0f} commits/s, {report['read_backs_per_s']:.0f} read-backs/s,"
        f" {report['wrong_count']} wrong; {report['warning']}"
    )
    print(f"  {report['counts']}\n  {report['cores_by_role']}; {report['clock']}")
    for phase in ("commit_ms", "event_ms", "read_back_ms"):
        print(f"  {phase}: {report[phase]}")
    for name, entries in report["details"].items():
        if name.endswith(("_by_shard", "_by_worker")):
            values = (entry["p99"] for entry in entries if entry["count"])
            print(f"  p99 of {name}, median / 90% / last:", format_percentiles(values, 0.5, 0.9, 1))
        elif name.endswith("_by_second") and entries:
            values = (entry["p99"] for entry in entries)
            print(f"  p99 of {name}, median {format_percentiles(values, 0.5)}:", end=" ")
            print(*(f"{entry['p99']:.0f}" for entry in entries))


def print_slowest(layout: Layout, details: dict[str, Any], usages: dict[str, Usage]) -> None:
    shards = zip((entry["p99"] for entry in details["read_back_ms_by_shard"]), layout.shards)
    workers = (
        (worker["read_back_ms"]["p99"], [worker["host"]]) for worker in details.get("workers", [])
    )
    for label, entries in (("shard", shards), ("worker", workers)):
        for p99_ms, hosts in sorted(entries, reverse=True)[:SLOWEST_COUNT]:
            machines = (f"{host} {usages[host].describe()}" for host in hosts if host in usages)
            print(f"  {label} with p99 {p99_ms:.0f}: {'; '.join(machines)}")


def print_bench(layout: Layout, results: Path, path: Path) -> None:
    print(f"\n{path.stem}")
    log = read_output(path.with_suffix(".log"))
    if not path.stat().st_size:
        print(log[-600:])
        return
    report = json.loads(path.read_text())
    print_latencies(report)
    (started_at,) = re.findall(r"(\S+)Z .*Starting the load", log)
    start_s = datetime.fromisoformat(started_at + "+00:00").timestamp() + LOAD_START_DELAY_S
    start_s += report["settings"]["warmup_ms"] / 1000
    print(f"  measured from {start_s:.0f}")
    usages = load_usages(results, start_s + 1, start_s + report["settings"]["duration_ms"] / 1000)
    print_machines(layout, usages)
    print_slowest(layout, report["details"], usages)


def print_model(results: Path, name: str) -> None:
    print(f"\n{name}")
    for metric in ("commit", "event", "read_back"):
        counts_by_us: Counter[int] = Counter()
        for path in results.glob(f"*/{name}"):
            for line in re.findall(rf"^{metric} (.*)", path.read_text(), re.MULTILINE):
                for time_us, count in (pair.split(":") for pair in line.split()):
                    counts_by_us[int(time_us)] += int(count)
        total_count, cumulative_count = counts_by_us.total(), 0
        percentiles_ms: dict[str, float] = {}
        for time_us in sorted(counts_by_us):
            cumulative_count += counts_by_us[time_us]
            for percent in (50, 99):
                if 100 * cumulative_count >= percent * total_count:
                    percentiles_ms.setdefault(f"p{percent}", time_us / 1000)
        print(f"  {metric}: {total_count} samples, {percentiles_ms}")


def print_report(bundle: str, result_directory: str, name_pattern: str = "*") -> None:
    layout, results = load_layout(Path(bundle)), Path(result_directory)
    for name in sorted({path.name for path in results.glob(f"*/{name_pattern}.model")}):
        print_model(results, name)
    for path in sorted((results / layout.coordinator).glob(f"{name_pattern}.json")):
        print_bench(layout, results, path)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    print_report(*sys.argv[1:])
