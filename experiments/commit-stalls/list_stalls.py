#!/usr/bin/env python3
"""Lists the commit stalls of one `bench`, with the bytes that the servers wrote during each.

Usage: list_stalls.py RUN_VARIANT_SCRIPT BENCH_ARGUMENT...
Needs ../raft-hand-offs/variants.patch, which reads MYSQL_OPTIONS and SPARE_AT_ONCE.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

WARMUP_SECONDS = 15
SLOW_QUERY = re.compile(r"# Time: (\S+)\n.*\n# Query_time: (\S+).*\nSET.*\n(?:UPDATE|INSERT)")


def sample_writes(directory: str, bench: subprocess.Popen[str]) -> list[tuple[float, str, int]]:
    """Returns the time, the process name and the size of writes, sampled until `bench` ends."""
    pids = subprocess.check_output(["pgrep", "-f", directory], text=True).split()
    writes = []
    totals: dict[str, int] = {}
    while bench.poll() is None:
        for pid in pids:
            try:
                name = Path(f"/proc/{pid}/comm").read_text().strip()
                total = int(Path(f"/proc/{pid}/io").read_text().split()[3])
            except OSError:
                continue
            writes.append((time.time(), name, total - totals.get(pid, total)))
            totals[pid] = total
        time.sleep(0.005)
    return writes


def find_stalls(slow_log: Path) -> list[list[Any]]:
    """Returns the start, the end and the durations of each group of overlapping slow writes."""
    queries = [
        (datetime.fromisoformat(end).timestamp() - float(seconds), float(seconds))
        for end, seconds in SLOW_QUERY.findall(slow_log.read_text(errors="replace"))
    ]
    stalls: list[list[Any]] = []
    for start, seconds in sorted(queries):
        if not stalls or start > stalls[-1][1]:
            stalls.append([start, start, []])
        stalls[-1][1] = max(stalls[-1][1], start + seconds)
        stalls[-1][2].append(seconds)
    return stalls


def main(directory: str) -> None:
    slow_log, report_file = Path(directory, "slow.log"), Path(directory, "report.json")
    options = f" slow_query_log=1 slow_query_log_file={slow_log} long_query_time=0.005"
    bench = subprocess.Popen(
        [*sys.argv[1:], "--json", "--workload=single-row", f"--warmup={WARMUP_SECONDS}s"],
        env=os.environ
        | {"TMPDIR": directory, "MYSQL_OPTIONS": os.environ.get("MYSQL_OPTIONS", "") + options},
        stdout=report_file.open("w"),
        stderr=subprocess.PIPE,
        text=True,
    )
    next(line for line in bench.stderr or () if "Starting the load" in line)
    start_time = time.time() + WARMUP_SECONDS + 0.5
    writes = sample_writes(directory, bench)
    stalls = [stall for stall in find_stalls(slow_log) if stall[0] > start_time]
    print("second:slow writes/longest ms/MB by mysqld/MB by nodes")
    for start, end, durations in sorted(sorted(stalls, key=lambda stall: -len(stall[2]))[:40]):
        mysql_mb, node_mb = (
            sum(size for at, name, size in writes if name == program and start < at < end) / 1e6
            for program in ("mysqld", "java")
        )
        longest_ms = 1000 * max(durations)
        print(f"{start - start_time:.2f}:{len(durations)}/{longest_ms:.0f}", end="")
        print(f"/{mysql_mb:.0f}/{node_mb:.0f}", end=" ")
    report = json.loads(report_file.read_text())
    seconds = report["details"]["commit_ms_by_second"]
    print("\np99 by second", *(round(second["p99"]) for second in seconds))
    print(*(report[name] for name in ("commit_ms", "read_back_ms", "server_cores", "steal_cores")))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(temporary_directory)
