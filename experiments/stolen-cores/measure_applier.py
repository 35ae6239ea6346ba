#!/usr/bin/env python3
"""Measures MySQL's applier while its cores are withheld. See journal/decisions/lost-zone.md.

Usage, as root and under taskset: measure_applier.py MYSQL_HOME DIRECTORY FIRST_OF_TWO_PORTS

A busy loop with the highest priority takes each core at random times. The applier's threads are
pinned, because a guest cannot move a thread off a core that its host withholds.
"""

import multiprocessing
import os
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

MEAN_PERIOD_S = 0.01
SAMPLE_S = 2
ROW_COUNT = 20_000
TRANSACTION_COUNT = 300_000
APPLIERS = {
    "4 workers": (4, "LOGICAL_CLOCK", 1),
    "1 worker": (1, "LOGICAL_CLOCK", 1),
    "1 worker, DATABASE": (1, "DATABASE", 0),
}


def run_sql(port: int, sql: str) -> str:
    command = [f"{sys.argv[1]}/bin/mysql", "-uroot", f"-S{sys.argv[2]}/{port}.socket", "-NB"]
    return subprocess.run(command, input=sql, text=True, check=True, stdout=subprocess.PIPE).stdout


def start_server(stack: ExitStack, port: int) -> None:
    command = [f"{sys.argv[1]}/bin/mysqld", "--no-defaults", "--user=root"]
    command += [f"--datadir={sys.argv[2]}/{port}", f"--log-error={sys.argv[2]}/{port}.log"]
    subprocess.run([*command, "--initialize-insecure"], check=True)
    options = (
        f"port={port} bind-address=127.0.0.1 socket={sys.argv[2]}/{port}.socket mysqlx=OFF"
        f" server-id={port} gtid-mode=ON enforce-gtid-consistency=ON log-replica-updates=OFF"
        " sync-binlog=0 innodb-flush-log-at-trx-commit=0 innodb-log-writer-threads=OFF"
    )
    server = subprocess.Popen(command + [f"--{option}" for option in options.split()])
    stack.callback(server.wait)
    stack.callback(server.kill)
    while not Path(sys.argv[2], f"{port}.socket").exists():
        time.sleep(0.2)
    time.sleep(1)


def withhold_core(core: int, share: float) -> None:
    random.seed()
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        end_s = time.monotonic() + random.expovariate(1 / (MEAN_PERIOD_S * share))
        while time.monotonic() < end_s:
            pass
        time.sleep(random.expovariate(1 / (MEAN_PERIOD_S * (1 - share))))


def count_applied(port: int) -> int:
    return int(run_sql(port, "SELECT @@gtid_executed").split(":")[1].split("-")[-1])


def measure_rate(port: int, applier: tuple[int, str, int], share: float) -> float:
    run_sql(
        port,
        "SET GLOBAL replica_parallel_workers = {}, GLOBAL replica_parallel_type = '{}',"
        " GLOBAL replica_preserve_commit_order = {}; START REPLICA SQL_THREAD".format(*applier),
    )
    time.sleep(0.2)
    cores = sorted(os.sched_getaffinity(0))
    threads = "SELECT THREAD_OS_ID FROM performance_schema.threads WHERE NAME RLIKE '{}'"
    for index, thread in enumerate(run_sql(port, threads.format("replica_(sql|worker)")).split()):
        os.sched_setaffinity(int(thread), {cores[index % len(cores)]})
    with ExitStack() as stack:
        for core in cores if share else []:
            process = multiprocessing.Process(target=withhold_core, args=(core, share))
            process.start()
            stack.callback(process.kill)
        start_count, start_s = count_applied(port), time.monotonic()
        time.sleep(SAMPLE_S)
        rate = (count_applied(port) - start_count) / (time.monotonic() - start_s)
    run_sql(port, "STOP REPLICA SQL_THREAD")
    return rate


def main() -> None:
    source, replica = int(sys.argv[3]), int(sys.argv[3]) + 1
    with ExitStack() as stack:
        start_server(stack, source)
        start_server(stack, replica)
        run_sql(
            replica,
            f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source},"
            " SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1; START REPLICA IO_THREAD",
        )
        writes = "".join(
            f"REPLACE orders VALUES ({index % ROW_COUNT}, REPEAT('{index}', 40));\n"
            for index in range(TRANSACTION_COUNT)
        )
        table = "CREATE TABLE orders (id INT PRIMARY KEY, note VARCHAR(300))"
        run_sql(source, f"CREATE DATABASE shop; USE shop; {table}; {writes}")
        for _ in range(3):
            for share in (0, 0.25, 0.5):
                rates = {key: measure_rate(replica, mode, share) for key, mode in APPLIERS.items()}
                print(f"withheld {share}:", {name: round(rate) for name, rate in rates.items()})
        print("applied", count_applied(replica), "of", TRANSACTION_COUNT)


if __name__ == "__main__":
    main()
