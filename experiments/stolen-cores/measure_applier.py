#!/usr/bin/env python3
"""Measures MySQL's applier while its cores are withheld.

See journal/decisions/starved-commits.md.

Usage, as root and under taskset:
    measure_applier.py MYSQL_HOME DIRECTORY FIRST_OF_TWO_PORTS SHARE...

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
SAMPLE_S = 1.5
ROW_COUNT = 20_000
TRANSACTION_COUNT = 300_000
# The worker count, replica_parallel_type, replica_checkpoint_group and GTID_ONLY.
Applier = tuple[int, str, int, int]
APPLIERS = {
    "4 workers": (4, "LOGICAL_CLOCK", 512, 0),
    "1 worker": (1, "LOGICAL_CLOCK", 512, 0),
    "GTID_ONLY": (1, "LOGICAL_CLOCK", 512, 1),
    "DATABASE": (1, "DATABASE", 512, 0),
    "DATABASE, 8192": (1, "DATABASE", 8192, 0),
    "DATABASE, GTID_ONLY": (1, "DATABASE", 512, 1),
    "all three": (1, "DATABASE", 8192, 1),
}


def run_sql(port: int, sql: str) -> str:
    command = [f"{sys.argv[1]}/bin/mysql", "-uroot", f"-S{sys.argv[2]}/{port}.socket", "-NB"]
    return subprocess.run(command, input=sql, text=True, check=True, stdout=subprocess.PIPE).stdout


def start_server(stack: ExitStack, port: int) -> int:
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
    return server.pid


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


def read_cpu_ms(pid: int) -> int:
    stat_fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return 10 * sum(map(int, stat_fields[11:13]))


def measure_rate(port: int, pid: int, applier: Applier, share: float) -> str:
    """Returns the transactions per second, and the microseconds of CPU for each."""
    worker_count, parallel_type, checkpoint_group, gtid_only = applier
    run_sql(
        port,
        f"""STOP REPLICA; RESET REPLICA; SET GLOBAL replica_parallel_workers = {worker_count},
        GLOBAL replica_parallel_type = '{parallel_type}',
        GLOBAL replica_checkpoint_group = {checkpoint_group},
        GLOBAL replica_preserve_commit_order = {parallel_type != "DATABASE"};
        CHANGE REPLICATION SOURCE TO GTID_ONLY = {gtid_only}, REQUIRE_ROW_FORMAT = {gtid_only};
        START REPLICA IO_THREAD; DO SLEEP(1); STOP REPLICA IO_THREAD; START REPLICA SQL_THREAD""",
    )
    cores = sorted(os.sched_getaffinity(0))
    threads = "SELECT THREAD_OS_ID FROM performance_schema.threads WHERE NAME RLIKE '{}'"
    for index, thread in enumerate(run_sql(port, threads.format("replica_(sql|worker)")).split()):
        os.sched_setaffinity(int(thread), {cores[index % len(cores)]})
    with ExitStack() as stack:
        for core in cores if share else []:
            process = multiprocessing.Process(target=withhold_core, args=(core, share))
            process.start()
            stack.callback(process.kill)
        start_count, start_s, start_ms = count_applied(port), time.monotonic(), read_cpu_ms(pid)
        time.sleep(SAMPLE_S)
        count = max(1, count_applied(port) - start_count)
        rate = count / (time.monotonic() - start_s)
        cpu_us = 1e3 * (read_cpu_ms(pid) - start_ms) / count
    return f"{rate:.0f}/{cpu_us:.0f}"


def main() -> None:
    source, replica = int(sys.argv[3]), int(sys.argv[3]) + 1
    with ExitStack() as stack:
        start_server(stack, source)
        pid = start_server(stack, replica)
        run_sql(
            replica,
            f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source},"
            " SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
        )
        writes = "".join(
            f"REPLACE orders VALUES ({index % ROW_COUNT}, REPEAT('{index}', 40));\n"
            for index in range(TRANSACTION_COUNT)
        )
        table = "CREATE TABLE orders (id INT PRIMARY KEY, note VARCHAR(300))"
        run_sql(source, f"CREATE DATABASE shop; USE shop; {table}; {writes}")
        for share in map(float, sys.argv[4:]):
            rates = {key: measure_rate(replica, pid, mode, share) for key, mode in APPLIERS.items()}
            print(f"withheld {share}:", rates, flush=True)
        print("applied", count_applied(replica), "of", TRANSACTION_COUNT)


if __name__ == "__main__":
    main()
