"""Measures where one machine's Java and MySQL threads spend their time."""

import json
import os
import re
import ssl
import subprocess
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

from layout import GATEWAY_PORT
from machine import CLUSTER_DIRECTORY, STATE_DIRECTORY, Machine

JFR_VIEWS = ("hot-methods", "allocation-by-site", "gc-pauses")
LISTED_THREAD_COUNT = 25
HTTP_PORTS = {"node": 7101, "gateway": GATEWAY_PORT + 1}


def list_processes(program: str) -> list[Path]:
    processes = []
    for path in Path("/proc").glob("[0-9]*/comm"):
        with suppress(OSError):
            if path.read_text().strip() == program:
                processes.append(path.parent)
    return processes


def read_thread_counters() -> tuple[Counter[str], Counter[str], Counter[str]]:
    """Returns the running and runnable nanoseconds and the wakeups, by name without digits."""
    counters: tuple[Counter[str], Counter[str], Counter[str]] = Counter(), Counter(), Counter()
    for program in ("java", "mysqld"):
        for thread in (path for pid in list_processes(program) for path in pid.glob("task/*")):
            with suppress(OSError):
                name = re.sub(r"\d+", "", (thread / "comm").read_text().strip())
                for counter, value in zip(counters, (thread / "schedstat").read_text().split()):
                    counter[f"{program} {name}"] += int(value)
    return counters


def fetch_metrics(machine: Machine) -> str:
    """Returns the metrics of this machine's node or gateway."""
    if machine.role not in HTTP_PORTS:
        return ""
    config = json.loads((CLUSTER_DIRECTORY / "client.json").read_text())
    request = urllib.request.Request(
        f"https://{machine.host}:{HTTP_PORTS[machine.role]}/metrics",
        headers={"Authorization": f"Bearer {config['api_key']}"},
    )
    context = ssl.create_default_context(cadata=config["ca_certificate"])
    try:
        with urllib.request.urlopen(request, timeout=5, context=context) as response:
            text: str = response.read().decode()
    except OSError as error:
        return f"GET {request.full_url} failed: {error}"
    return re.sub(r"(?m)^(#|\w+_bucket).*\n", "", text)


def profile_machine(machine: Machine, duration_s: int) -> str:
    """Returns the threads' usage, a flight recording's summary, and the metrics around them."""
    tools = Path(os.environ["JAVA_HOME"]) / "bin"
    recordings = {pid.name: STATE_DIRECTORY / f"{pid.name}.jfr" for pid in list_processes("java")}
    for pid, recording in recordings.items():
        options = ["settings=profile", f"duration={duration_s}s", f"filename={recording}"]
        subprocess.run([tools / "jcmd", pid, "JFR.start", *options], stdout=subprocess.DEVNULL)
    first_metrics, before = fetch_metrics(machine), read_thread_counters()
    time.sleep(duration_s)
    running, runnable, wakeups = (
        end - start for start, end in zip(before, read_thread_counters())
    )
    last_metrics = fetch_metrics(machine)
    sections = ["Cores running, cores runnable, wakeups/s, thread"]
    sections += (
        f"{time_ns / 1e9 / duration_s:.3f} {runnable[name] / 1e9 / duration_s:.3f}"
        f" {wakeups[name] / duration_s:7.0f} {name}"
        for name, time_ns in running.most_common(LISTED_THREAD_COUNT)
    )
    time.sleep(3)  # The recording's file is written after its end.
    for recording in recordings.values():
        for view in JFR_VIEWS:
            command: list[str | Path] = [tools / "jfr", "view", "--width", "170", view, recording]
            sections.append(subprocess.run(command, capture_output=True, text=True).stdout)
    sections += ["Metrics at the start", first_metrics, "Metrics at the end", last_metrics]
    return "\n".join(sections)
