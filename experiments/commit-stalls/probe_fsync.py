#!/usr/bin/env python3
"""Fsyncs a small write each millisecond, and reports its latency during page cleaner bursts.

Usage: probe_fsync.py DURATION_SECONDS MYSQLD_PID...
"""

import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

Sample = tuple[float, float, list[int]]


def read_written_bytes(pid: str) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split()[11])


def record_samples(duration_seconds: float, pids: list[str]) -> list[Sample]:
    """Returns the start time, the fsync latency in ms and each process's written bytes."""
    samples = []
    with tempfile.TemporaryFile() as file:
        end_time = time.time() + duration_seconds
        while (start_time := time.time()) < end_time:
            os.pwrite(file.fileno(), os.urandom(900), 0)
            os.fdatasync(file.fileno())
            latency_ms = 1000 * (time.time() - start_time)
            samples.append((start_time, latency_ms, [read_written_bytes(pid) for pid in pids]))
            time.sleep(0.0005)
    return samples


def find_bursts(samples: list[Sample], column: int) -> list[tuple[int, int]]:
    """Returns the first and last sample index of each run of writes that exceeds 1 MB."""
    bursts: list[list[int]] = []
    for index in range(1, len(samples)):
        if samples[index][2][column] - samples[index - 1][2][column] > 60_000:
            if bursts and samples[index][0] - samples[bursts[-1][1]][0] < 0.03:
                bursts[-1][1] = index
            else:
                bursts.append([index - 1, index])
    return [
        (first, last)
        for first, last in bursts
        if samples[last][2][column] - samples[first][2][column] > 1e6
    ]


def main() -> None:
    duration_seconds, *pids = sys.argv[1:]
    samples = record_samples(float(duration_seconds), pids)
    print(f"all fsyncs: p50 {statistics.median(sample[1] for sample in samples):.2f} ms")
    for column, pid in enumerate(pids):
        rows = [
            (
                (samples[last][2][column] - samples[first][2][column]) / 1e6,
                1000 * (samples[last][0] - samples[first][0]),
                max(sample[1] for sample in samples[first:last + 4]),
            )
            for first, last in find_bursts(samples, column)
        ]
        medians = (f"{statistics.median(values):.1f}" for values in zip(*rows, strict=True))
        print(f"{pid}: {len(rows)} bursts; median MB, duration ms, slowest fsync ms:", *medians)


if __name__ == "__main__":
    main()
