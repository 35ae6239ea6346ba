#!/usr/bin/env python3
"""Switches the commit path's variant every 3 s during one `bench`. Needs variants.patch.

Usage: rotate_variants.py RUN_VARIANT_SCRIPT CONSUMER_COUNT VARIANT...
A variant is NAME=NUMBER[,NAME=NUMBER...]. The list runs three times. "cores" counts the primary's
MySQL, the leader's node without its compilers and collector, and the followers' Raft threads.
"""

import collections
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PHASE_SECONDS = 3
WARMUP_SECONDS = 26
NS_PER_SECOND = 1e9
ThreadTimes = collections.Counter[tuple[str, str]]


def sample_threads(directory: str) -> ThreadTimes:
    """Returns the CPU time of the servers under `directory`, by process and thread name."""
    times_ns: ThreadTimes = collections.Counter()
    for pid in subprocess.check_output(["pgrep", "-f", directory], text=True).split():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                cpu_ns = int((task / "schedstat").read_text().split()[0])
                times_ns[pid, (task / "comm").read_text().strip()] += cpu_ns
            except OSError:
                continue
    return times_ns


def sum_commit_path(times_ns: ThreadTimes) -> int:
    leader_pid = next(pid for pid, name in times_ns if name == "binlog-capture")
    return max(value for (_, name), value in times_ns.items() if name == "mysqld") + sum(
        value
        for (pid, name), value in times_ns.items()
        if "raft" in name.lower() or (pid == leader_pid and not re.match("C[12] |G[C1]|Z", name))
    )


def main(directory: str) -> None:
    script, consumer_count, *variants = sys.argv[1:]
    phases = variants * 3
    variant_file = Path(directory, "variant")
    bench = subprocess.Popen(
        [*script.split(), "--json", "--workload=single-row", f"--consumers={consumer_count}"]
        + [f"--warmup={WARMUP_SECONDS}s", f"--duration={PHASE_SECONDS * len(phases)}s"],
        env=os.environ | {"TMPDIR": directory, "VARIANT_FILE": str(variant_file)},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    next(line for line in bench.stderr or () if "Starting the load" in line)
    start_time = time.time() + WARMUP_SECONDS + 0.5
    for variant in variants:  # Compiles the branches of each variant.
        variant_file.write_text(variant)
        time.sleep(0.7)
    cores = []
    for index, variant in enumerate(phases):
        variant_file.write_text(variant)
        time.sleep(start_time + index * PHASE_SECONDS + 1 - time.time())
        before = sample_threads(directory)
        time.sleep(start_time + (index + 1) * PHASE_SECONDS - time.time())
        cpu_ns = sum_commit_path(sample_threads(directory) - before)
        cores.append(cpu_ns / NS_PER_SECOND / (PHASE_SECONDS - 1))
    report = json.loads(bench.communicate()[0])

    for first_index, variant in enumerate(variants):
        indexes = range(first_index, len(phases), len(variants))
        print(variant, "| cores", *(f"{cores[index]:.2f}" for index in indexes), end="")
        for series, field in itertools.product(("commit", "read_back"), ("p50", "p99")):
            seconds = report["details"][f"{series}_ms_by_second"]
            values = (seconds[index * PHASE_SECONDS + 1][field] for index in indexes)
            print(f" | {series} {field}", *(f"{value:.2f}" for value in values), end="")
        print()
    print("steal_cores", report["steal_cores"], "wrong_count", report["wrong_count"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(temporary_directory)
