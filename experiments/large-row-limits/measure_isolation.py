#!/usr/bin/env python3
"""Measures shard 0 under load while shard 1 commits and streams a transaction of 1 GiB.

Usage: measure_isolation.py [DIRECTORY]. DIRECTORY holds shard 1's data, on another file system.
Each shard gets 6 of the first 16 permitted cores, and the load generator gets 4.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parent
LAUNCHER = SOURCE_DIRECTORY.parents[1] / "bin/tidemark"
CORES = sorted(os.sched_getaffinity(0))
SHARD_CORES = [CORES[0:6], CORES[6:12]]
WARMUP_S, BEFORE_S, DURATION_S = 25, 15, 80
# The replicas free their relay logs after the transaction is visible.
CLEANUP_S = 8


def format_command(cores: list[int], *arguments: str) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), str(LAUNCHER), *arguments]


def run_command(*arguments: str, stdin: bytes = b"") -> bytes:
    return subprocess.check_output(format_command(SHARD_CORES[1], *arguments), input=stdin)


def read_nodes() -> list[Any]:
    shards = json.loads(run_command("status", "--json"))["shards"]
    return [node for shard in shards for node in shard["nodes"]]


def pin_processes(nodes: list[Any]) -> None:
    for node in nodes:
        for pid in node["pid"], node["mysql_pid"]:
            cores = ",".join(map(str, SHARD_CORES[node["shard"]]))
            subprocess.check_output(["taskset", "-apc", cores, str(pid)])


def print_p99(name: str, seconds: list[Any]) -> None:
    values = [second["p99"] for second in seconds]
    print(f"{name}: median {statistics.median(values):.1f} ms, worst {max(values):.1f} ms")


def run_large_transaction() -> None:
    """Returns once a consumer has received every row, and all copies show them."""
    run_command("sql", "--shard=1", stdin=(SOURCE_DIRECTORY / "large-transaction.sql").read_bytes())
    arguments = ["--shard=1", "--from=earliest", "--table=bulk.data", "--limit=1048578"]
    command = format_command(SHARD_CORES[1], "tail", *arguments)
    subprocess.check_call(command, stdout=subprocess.DEVNULL)
    while len({node["visible_position"] for node in read_nodes() if node["shard"] == 1}) > 1:
        time.sleep(0.5)


def measure_cluster() -> None:
    nodes = read_nodes()
    pin_processes(nodes)
    arguments = ["--shards=1", "--rate=500", "--consumers=4", "--orders=20000", "--json"]
    arguments += [f"--warmup={WARMUP_S}s", f"--duration={DURATION_S}s"]
    arguments += ["--client-config", os.environ["TIDEMARK_CLIENT_CONFIG"]]
    command = format_command(CORES[12:16], "bench", *arguments)
    bench = subprocess.Popen(command, stdout=subprocess.PIPE)
    while read_nodes()[0]["durable_position"] < 1000:
        time.sleep(0.1)
    time.sleep(WARMUP_S + BEFORE_S)
    start_time = time.monotonic()
    run_large_transaction()
    elapsed_s = int(time.monotonic() - start_time) + 1
    report = json.loads(bench.communicate()[0])
    print(f"transaction: {elapsed_s} s; wrong answers: {report['wrong_count']}")
    for name in "commit_ms", "read_back_ms":
        seconds = report["details"][name + "_by_second"]
        print_p99(name + " p99 per second, before", seconds[:BEFORE_S])
        print_p99(name + " p99 per second, during", seconds[BEFORE_S:][:elapsed_s + CLEANUP_S])
    for name in "term", "pid", "mysql_pid":
        is_unchanged = [node[name] for node in nodes] == [node[name] for node in read_nodes()]
        print(f"{name} unchanged: {is_unchanged}")


def main() -> None:
    parent_directory = sys.argv[1] if len(sys.argv) > 1 else None
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir=parent_directory) as shard_directory,
    ):
        os.environ["TIDEMARK_NODE_JAVA_OPTS"] = "-Xmx256m"
        os.environ["TIDEMARK_CLIENT_CONFIG"] = f"{directory}/client.json"
        Path(directory, "data").mkdir()
        for node_id in "s1-a", "s1-b", "s1-c":
            Path(shard_directory, node_id).mkdir()
            Path(directory, "data", node_id).symlink_to(Path(shard_directory, node_id))
        arguments = ["--data-dir", directory, "--shards=2", "--base-port=9700"]
        try:
            subprocess.check_output(format_command(CORES, "cluster", "start", *arguments))
            measure_cluster()
        finally:
            run_command("cluster", "stop", "--data-dir", directory)


if __name__ == "__main__":
    main()
