#!/usr/bin/env python3
"""Times one API key's HTTP reads while another key floods the same replica with wrk.

Usage: measure.py LAUNCHER BASE_PORT [SCENARIO...]. Results: journal/decisions/http-fairness.md.
"""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import NamedTuple

FLOOD_SECONDS = 5
SCHEMA = """
CREATE DATABASE shop; SET cte_max_recursion_depth = 20000;
CREATE TABLE shop.cached (id INT PRIMARY KEY, body TEXT);
CREATE TABLE shop.uncached (id INT PRIMARY KEY, body TEXT, size INT AS (LENGTH(body)));
INSERT INTO shop.uncached (id, body) WITH RECURSIVE n (id) AS
  (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < 19999) SELECT id, REPEAT('x', 100) FROM n;
""" + "".join(
    f"INSERT INTO shop.cached SELECT id, body FROM shop.uncached WHERE id DIV 500 = {part};"
    for part in range(40)
)


class Flood(NamedTuple):
    connection_count: int
    path: str
    bodies: list[str] = []
    pipeline_depth: int = 1
    connection_header: str = "keep-alive"


def format_read(token: str, table: str, first_id: int, key_count: int) -> str:
    keys = [{"id": first_id + index} for index in range(key_count)]
    return json.dumps({"token": token, "table": f"shop.{table}", "keys": keys})


def create_floods(token: str) -> dict[str, Flood]:
    one_key = [format_read(token, "cached", 0, 1)]
    uncached = [format_read(token, "uncached", index * 70, 500) for index in range(256)]
    return {
        "warm-up": Flood(2, "/v1/read", one_key),
        "pipelining": Flood(64, "/v1/read", [format_read(token, "cached", 0, 10)], 100),
        "connections": Flood(3000, "/v1/read", one_key),
        "reconnects": Flood(1000, "/v1/read", one_key, 1, "close"),
        "large-bodies": Flood(200, "/v1/read", [format_read(token, "cached", 0, 10000)]),
        "uncached": Flood(200, "/v1/read", uncached),
        "streams": Flood(500, "/v1/events?from=earliest"),
        "snapshots": Flood(50, "/v1/events?from=snapshot"),
        "metrics": Flood(200, "/metrics", [], 20),
    }


def start_flood(flood: Flood, url: str, api_key: str, script: Path) -> subprocess.Popen[str]:
    calls = [f"wrk.format('POST', nil, nil, [==[{body}]==])" for body in flood.bodies]
    script.write_text(f"""
        wrk.headers['Authorization'] = 'Bearer {api_key}'
        wrk.headers['Connection'] = '{flood.connection_header}'
        function init() requests = {{{', '.join(calls) or 'wrk.format()'}}} end
        function request() return requests[math.random(#requests)]:rep({flood.pipeline_depth}) end
    """)
    options = ["-t2", f"-c{flood.connection_count}", f"-d{FLOOD_SECONDS}", f"-s{script}"]
    return subprocess.Popen(["wrk", *options, url + flood.path], stdout=subprocess.PIPE, text=True)


def time_reads(url: str, headers: dict[str, str], token: str) -> str:
    """Alternates cached and uncached reads, each on a new connection."""
    latencies_ms: list[float] = []
    failure_count = 0
    deadline = time.monotonic() + FLOOD_SECONDS
    while (start_time := time.monotonic()) < deadline:
        body = format_read(token, ("cached", "uncached")[len(latencies_ms) % 2], 7, 1).encode()
        try:
            urllib.request.urlopen(urllib.request.Request(url + "/v1/read", body, headers)).read()
        except OSError:
            failure_count += 1
        latencies_ms.append((time.monotonic() - start_time) * 1000)
        time.sleep(0.01)
    latencies_ms.sort()
    return (f"reads {len(latencies_ms):4} failed {failure_count:3} "
            f"p50 {latencies_ms[len(latencies_ms) // 2]:7.1f} max {latencies_ms[-1]:7.1f} ms")


def measure_floods(launcher: str, directory: Path, scenarios: list[str]) -> None:
    option = f"--client-config={directory}/client.json"
    subprocess.run([launcher, "sql", option, SCHEMA], check=True)
    flood_key = subprocess.check_output(
        [launcher, "keys", "create", "greedy", "--table=*", option], text=True).strip()
    config = json.loads((directory / "client.json").read_text())
    status = json.loads(subprocess.check_output([launcher, "status", "--json", option]))
    url = next(n["http_url"] for n in status["shards"][0]["nodes"] if n["role"] == "replica")
    headers = {"Authorization": f"Bearer {config['api_key']}"}
    with urllib.request.urlopen(urllib.request.Request(url + "/v1/events", None, headers)) as lines:
        token = json.loads(lines.readline())["token"]
    for name, flood in create_floods(token).items():
        if name in scenarios or not scenarios:
            process = start_flood(flood, url, flood_key, directory / "flood.lua")
            result = time_reads(url, headers, token)
            totals = re.findall(r"\d+ requests in .*|Non-2xx.*", process.communicate()[0])
            print(f"{name:13}{result} | flood: {'; '.join(totals)}", flush=True)


def main() -> None:
    launcher, base_port, *scenarios = sys.argv[1:]
    directory = Path(tempfile.mkdtemp(prefix="tidemark-http-fairness-"))
    option = f"--data-dir={directory}"
    try:
        subprocess.run([launcher, "cluster", "start", option, f"--base-port={base_port}"],
                       check=True, stdout=subprocess.DEVNULL)
        measure_floods(launcher, directory, scenarios)
    finally:
        subprocess.run([launcher, "cluster", "stop", option], check=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
