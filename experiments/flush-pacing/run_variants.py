#!/usr/bin/env python3
"""Runs one `bench` and switches the pacing variant every few seconds.

Usage: run_variants.py NODE_JAVA_OPTIONS BENCH_JAVA_OPTIONS PHASE_SECONDS VARIANT...
Apply variants.patch (to 7a94ff1) or slices.patch first. Each describes the numbers of a VARIANT.
"""

import collections
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WARMUP_SECONDS = int(os.environ.get("WARMUP_SECONDS", "20"))
LAUNCHER = Path(__file__).resolve().parents[2] / "bin/tidemark"


def sample_cpu(server_pids: list[str]) -> collections.Counter[str]:
    """Returns CPU and run-queue times in nanoseconds, and the listeners' switch count."""
    totals: collections.Counter[str] = collections.Counter()
    for pid in server_pids:
        for task in Path(f"/proc/{pid}").glob("task/*"):
            try:
                name = (task / "comm").read_text()
                cpu_ns, wait_ns, switch_count = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            totals.update(all=cpu_ns)
            if name.startswith("tidemark-binary"):
                totals.update(cpu=cpu_ns, runq=wait_ns, ksw=switch_count)
            elif re.match("Z|G1|GC", name):
                totals.update(gc=cpu_ns)
            elif name.startswith("C2"):
                totals.update(jit=cpu_ns)
    return totals


def summarize_pauses(log_file: Path, start_ms: float, end_ms: float) -> str:
    """Returns the count and the sum in milliseconds of the safepoints above 0.5 ms."""
    records = re.findall(r"\[(\d+)ms\] Safepoint.*Total: (\d+)", log_file.read_text())
    pauses = [int(ns) / 1e6 for ms, ns in records if start_ms < int(ms) < end_ms and int(ns) > 5e5]
    return f"{len(pauses)}:{sum(pauses):.0f}"


def run_bench(directory: Path, bench_options: str, phase_seconds: int, variants: list[str]) -> None:
    node_logs = list(directory.glob("node-*.log"))
    server_pids = subprocess.check_output(["pgrep", "-f", directory], text=True).split()
    bench = subprocess.Popen(
        [str(LAUNCHER), "bench", "--client-config", str(directory / "client.json"), "--json"]
        + ["--workload", "single-row", "--consumers", "300", "--warmup", f"{WARMUP_SECONDS}s"]
        + ["--duration", f"{phase_seconds * len(variants)}s"],
        env=os.environ
        | {"TIDEMARK_JAVA_OPTS": f"{bench_options} -Xlog:safepoint:file={directory}/bench.log:tm"},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    assert bench.stderr is not None
    line = ""
    for line in bench.stderr:
        if "Starting the load" in line:
            break
    else:
        sys.exit(f"bench ended before its load started: {line}")
    start_time = time.time() + WARMUP_SECONDS + 0.5
    usages: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for index, variant in enumerate(variants):
        (directory / "variant").write_text(variant)
        time.sleep(start_time + index * phase_seconds + 1 - time.time())
        before = sample_cpu(server_pids)
        time.sleep(start_time + (index + 1) * phase_seconds - time.time())
        usages[variant] += sample_cpu(server_pids) - before
    window_ms = (1000 * start_time, 1000 * time.time())
    output = bench.communicate()[0]
    report_offset = output.index("{")
    report = json.loads(output[report_offset:])

    def get_median(series: str, percentile: str, seconds: list[int]) -> str:
        values = [report["details"][series][second][percentile] for second in seconds]
        return f"{statistics.median(values):.2f}"

    for variant, usage in usages.items():
        # The first second of each phase includes the switch.
        seconds = [
            second
            for second in range(phase_seconds * len(variants))
            if second % phase_seconds and variants[second // phase_seconds] == variant
        ]
        print(
            variant,
            "read",
            *(get_median("read_back_ms_by_second", name, seconds) for name in ("p50", "p99")),
            "commit",
            *(get_median("commit_ms_by_second", name, seconds) for name in ("p50", "p99")),
            *(
                f"{name}={value / (1e3 if name == 'ksw' else 1e9) / len(seconds):.2f}"
                for name, value in sorted(usage.items())
            ),
        )
    for timer in ("commit_ms", "event_ms", "read_back_ms"):
        print(timer, *(f"{report[timer][name]:.1f}" for name in ("p50", "p99", "p999")), end="; ")
    print("steal", report["steal_cores"], "cores", report["server_cores"], report["cores_by_role"])
    for series in ("read_back_ms_by_second", "commit_ms_by_second"):
        print(series, *(round(second["p99"]) for second in report["details"][series]))
    logs = [directory / "bench.log", *node_logs]
    print("pauses", *(summarize_pauses(log, *window_ms) for log in logs))


def main() -> None:
    node_options, bench_options, phase_seconds, *variants = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TIDEMARK_NODE_JAVA_OPTS"] = (
            f"{node_options} -Dvariant.file={directory}/variant"
            f" -Xlog:safepoint:file={directory}/node-%p.log:tm"
        )

        def control_cluster(*arguments: str) -> None:
            command = [str(LAUNCHER), "cluster", *arguments, "--data-dir", directory]
            subprocess.run(command, check=True, capture_output=True)

        try:
            control_cluster("start", "--base-port", "8700")
            run_bench(Path(directory), bench_options, int(phase_seconds), variants)
        finally:
            control_cluster("stop")


if __name__ == "__main__":
    main()
