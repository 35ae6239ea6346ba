"""Time a consumer group's takeover with two example consumers.

See journal/decisions/consumer-groups.md.

Run it from the repository's root against a one-shard cluster that has examples/schema.sql:
group_takeover.py CLIENT_JSON GROUP CONSUMER_COMMAND...
"""

import json
import random
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

CONFIG = json.loads(Path(sys.argv[1]).read_bytes())


def get_owner() -> str | None:
    url = CONFIG["shards"][0]["nodes"][0]["http_url"] + "/v1/groups"
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + CONFIG["api_key"]})
    with urllib.request.urlopen(request) as response:
        groups = json.load(response)["groups"]
    return next((group["owner"] for group in groups if group["group"] == sys.argv[2]), None)


def wait_for_new_owner(previous_owner: str | None) -> str:
    while (owner := get_owner()) is None or owner == previous_owner:
        time.sleep(0.02)
    return owner


def measure_takeover(fault: signal.Signals) -> None:
    previous_owner = get_owner()
    processes = [subprocess.Popen(sys.argv[3:])]
    try:
        first_owner = wait_for_new_owner(previous_owner)
        processes.append(subprocess.Popen(sys.argv[3:]))
        time.sleep(9 + random.random())
        owner = get_owner()
        start_time = time.monotonic()
        processes[0 if owner == first_owner else 1].send_signal(fault)
        wait_for_new_owner(owner)
        print(f"{fault.name}: {time.monotonic() - start_time:.2f} s", flush=True)
    finally:
        for process in processes:
            process.kill()
            process.wait()


for fault_signal in [signal.SIGKILL, signal.SIGSTOP] * 3:
    measure_takeover(fault_signal)
