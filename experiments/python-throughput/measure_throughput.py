"""Prints how many events a second the Python client reads from the log, and reads back.

Usage: PYTHONPATH=client-python measure_throughput.py CLIENT_CONFIG DB.TABLE EVENT_COUNT
"""

import sys
import time

import tidemark


def measure_rate(config_file: str, table: str, event_count: int, reads_back: bool) -> str:
    with tidemark.Client(config_file) as client:
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        count = 0
        for events in client.subscribe([table], start="earliest"):
            changes = [event for event in events if event.key]
            if reads_back and client.read_rows(changes) != [event.after for event in changes]:
                raise AssertionError("a row differs from its only event")
            count += len(changes)
            if count >= event_count:
                break
        rate = count / (time.monotonic() - start_s)
        cpu_us = (time.process_time() - start_cpu_s) / count * 1e6
        return f"reads_back={reads_back}: {rate:.0f} events/s, {cpu_us:.1f} us of CPU each"


if __name__ == "__main__":
    for is_reading in (False, True):
        print(measure_rate(sys.argv[1], sys.argv[2], int(sys.argv[3]), is_reading))
