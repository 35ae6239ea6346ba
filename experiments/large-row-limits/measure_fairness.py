#!/usr/bin/env python3
"""Runs ConsumerFairness.java on a cluster of two shards, directly and through a gateway.

Usage: measure_fairness.py [CHECKOUT...]. The first checkout runs the cluster, and each one's client
is measured in the given order. DIRECT_PHASES and GATEWAY_PHASES override the MODE:TABLE lists.
"""

import json
import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
LAUNCHERS = [f"{path}/bin/tidemark" for path in sys.argv[1:] or [str(SOURCE_DIRECTORY.parents[1])]]
GATEWAY_ADDRESS = "127.0.0.1:9790"
JAVA_PHASES = "poll:b.small pollBatch:b.small listener:b.small group:b.small pollBatch:b.large"
PHASES = {
    "client.json": os.getenv("DIRECT_PHASES", JAVA_PHASES + " http:b.small http:b.large"),
    "gateway.json": os.getenv("GATEWAY_PHASES", JAVA_PHASES),
}
BACKLOG_SQL = """
CREATE DATABASE b;
CREATE TABLE b.small (id INT AUTO_INCREMENT PRIMARY KEY, data LONGBLOB);
CREATE TABLE b.large LIKE b.small;
SET cte_max_recursion_depth = 200000;
INSERT INTO b.small (data)
  WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 200000)
  SELECT RANDOM_BYTES(100) FROM s;
""" + 12 * "INSERT INTO b.large (data) VALUES (REPEAT(RANDOM_BYTES(1024), 32768));"


def start_process(stack: ExitStack, *arguments: str) -> None:
    process = stack.enter_context(subprocess.Popen([LAUNCHERS[0], *arguments]))
    stack.callback(process.terminate)


def run_sql(shard: int, statements: str) -> None:
    subprocess.run([LAUNCHERS[0], "sql", f"--shard={shard}"], input=statements.encode(), check=True)


def measure_cluster(stack: ExitStack, directory: Path) -> None:
    run_sql(1, BACKLOG_SQL)
    start_process(stack, "gateway", "--listen", GATEWAY_ADDRESS)
    run_sql(0, """CREATE DATABASE live; CREATE TABLE live.data (id SERIAL PRIMARY KEY);
DELIMITER //
CREATE EVENT live.writer ON SCHEDULE AT NOW() DO
  LOOP INSERT INTO live.data VALUES (); DO SLEEP(0.002); END LOOP //""")
    config = json.loads((directory / "client.json").read_text())
    config["gateways"] = [{"address": GATEWAY_ADDRESS, "tls": False}]
    (directory / "gateway.json").write_text(json.dumps(config))
    java = Path(os.getenv("JAVA_HOME", "/usr"), "bin/java")
    for launcher in LAUNCHERS:
        class_path = subprocess.check_output([launcher, "classpath"], text=True).strip()
        for name, phases in PHASES.items():
            print(launcher, name, flush=True)
            command = [java, "--enable-native-access=ALL-UNNAMED", "-cp", class_path]
            command += [SOURCE_DIRECTORY / "ConsumerFairness.java", directory / name]
            command += [config["shards"][0]["nodes"][1]["http_url"]]
            subprocess.check_call([*map(str, command), *phases.split()])


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        os.environ["TIDEMARK_CLIENT_CONFIG"] = f"{directory}/client.json"
        command = [LAUNCHERS[0], "cluster"]
        stack.callback(subprocess.call, [*command, "stop", "--data-dir", directory])
        arguments = ["--data-dir", directory, "--shards=2", "--base-port=9740"]
        subprocess.check_output([*command, "start", *arguments])
        measure_cluster(stack, Path(directory))


if __name__ == "__main__":
    main()
