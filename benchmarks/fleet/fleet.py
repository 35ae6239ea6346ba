#!/usr/bin/env python3
"""Runs one step of a fleet measurement. Run the same step on every machine; see README.md."""

import argparse
import json
import lzma
import mmap
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from layout import NODE_DATA_DIRECTORY
from machine import (
    CLUSTER_DIRECTORY,
    LAUNCHER,
    Machine,
    has_pools,
    list_server_processes,
    send_signal,
    stop_server,
)
from profiling import profile_machine

PRETOUCH_GIB = {"node": 8, "gateway": 6, "consumer": 4, "writer": 3, "coordinator": 4}
MODEL_CLOCK_PORT = 7000
MAX_LOG_BYTES = 200_000


def sleep_until(epoch_s: float) -> None:
    time.sleep(max(0.0, epoch_s - time.time()))


def prepare_machine(machine: Machine, arguments: argparse.Namespace) -> None:
    """Selects CUBIC, has the hypervisor provide the memory, and starts the sampler."""
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("cubic")
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
    mmap.mmap(-1, PRETOUCH_GIB[machine.role] << 30, flags).close()
    seed, replica, _ = machine.layout.shards[machine.index % len(machine.layout.shards)]
    peer = replica if machine.role in ("consumer", "gateway") or machine.host == seed else seed
    sampler = Path(__file__).with_name("sample.py")
    samples = machine.output_directory / "samples.txt"
    machine.spawn([sys.executable, sampler, peer, samples], "sampler.log")
    if machine.role == "coordinator":
        machine.spawn([machine.bundle / "fleet_model", "clock", str(MODEL_CLOCK_PORT)], "clock.log")


def start_cluster(machine: Machine, arguments: argparse.Namespace) -> None:
    """Replaces the running cluster by an empty one of the named release."""
    send_signal(list_server_processes(), signal.SIGKILL)
    time.sleep(2)
    machine.install_release(arguments.release, arguments.data_dir.resolve() / "tidemark-fleet")
    machine.start_server()


def count_gateways() -> int:
    result = subprocess.run([LAUNCHER, "topology", "--json"], capture_output=True, text=True)
    return 0 if result.returncode else len(json.loads(result.stdout)["gateways"])


def wait_for_cluster(machine: Machine, arguments: argparse.Namespace) -> None:
    """Waits until all nodes serve and all gateways have registered, and saves their status."""
    deadline = time.time() + arguments.timeout
    while machine.role == "coordinator":
        status = subprocess.run([LAUNCHER, "status"], capture_output=True, text=True).stdout
        (machine.output_directory / f"status-{arguments.name}.txt").write_text(status)
        roles = [set(line.split()[:4]) & {"primary", "replica"} for line in status.splitlines()]
        has_nodes = sum(map(bool, roles)) >= sum(map(len, machine.layout.shards))
        if has_nodes and (not has_pools() or count_gateways() >= len(machine.layout.gateways)):
            return
        if time.time() > deadline:
            sys.exit(f"not all servers serve after --timeout {arguments.timeout} s:\n{status}")
        time.sleep(1)


def run_bench(machine: Machine, arguments: argparse.Namespace) -> None:
    """Runs `tidemark bench`. Nodes and gateways return at once."""
    layout, output = machine.layout, machine.output_directory / arguments.name
    config_name = f"client-{machine.zone if arguments.gateways else 'direct'}.json"
    if machine.role == "coordinator":
        command = [str(LAUNCHER), "bench", "--json", "--listen", f"0.0.0.0:{arguments.port}"]
        command += ["--client-config", str(CLUSTER_DIRECTORY / config_name)]
        command += ["--workers", str(len(layout.writers) + len(layout.consumers))]
        with open(f"{output}.json", "w") as report, open(f"{output}.log", "w") as log:
            subprocess.run(command + shlex.split(arguments.options), stdout=report, stderr=log)
    elif machine.role in ("writer", "consumer"):
        worker: list[str | Path] = [LAUNCHER, "bench-worker", "--role", machine.role]
        worker += ["--coordinator", f"{layout.coordinator}:{arguments.port}"]
        worker += ["--client-config", CLUSTER_DIRECTORY / config_name]
        worker += shlex.split(arguments.worker_options)
        machine.spawn(worker, f"{arguments.name}.log").wait()


def run_outage(machine: Machine, arguments: argparse.Namespace) -> None:
    """Freezes the zone's nodes and gateways at --at, and restarts them after --duration."""
    if machine.zone == arguments.zone:
        sleep_until(arguments.at)
        pids = list_server_processes()
        send_signal(pids, signal.SIGSTOP)
        sleep_until(arguments.at + arguments.duration)
        send_signal(pids, signal.SIGKILL)
        time.sleep(1)
        machine.start_server()


def run_restart(machine: Machine, arguments: argparse.Namespace) -> None:
    """From --at, restarts one server of --hosts per --interval, with the programs of --release."""
    hosts = arguments.hosts.split(",")
    if machine.host in hosts:
        sleep_until(arguments.at + hosts.index(machine.host) * arguments.interval)
        stop_server()
        machine.install_programs(arguments.release)
        machine.start_server()


def run_slowdown(machine: Machine, arguments: argparse.Namespace) -> None:
    """From --at for --duration, stops the servers of --hosts for a part of every 100 ms."""
    if machine.host in arguments.hosts.split(","):
        sleep_until(arguments.at)
        pids = list_server_processes()
        while time.time() < arguments.at + arguments.duration:
            send_signal(pids, signal.SIGSTOP)
            time.sleep(arguments.stopped_ms / 1000)
            send_signal(pids, signal.SIGCONT)
            time.sleep((100 - arguments.stopped_ms) / 1000)


def run_profile(machine: Machine, arguments: argparse.Namespace) -> None:
    """From --at for --duration, profiles the threads of --hosts, and saves their metrics."""
    if machine.host in arguments.hosts.split(","):
        sleep_until(arguments.at)
        report = profile_machine(machine, arguments.duration)
        (machine.output_directory / f"{arguments.name}.profile.log").write_text(report)


def list_model_arguments(machine: Machine, consumer_count: int, uses_gateways: bool) -> list[str]:
    """Returns the machine's role in the model, and one upstream host for each connection."""
    layout, index = machine.layout, machine.index
    if machine.role == "writer":
        return ["writer", *(hosts[0] for hosts in layout.shards[index::len(layout.writers)])]
    if machine.role == "node":
        return ["replica", layout.shards[index][0]] if machine.copy_index else ["primary"]

    def list_replicas(reader: int) -> list[str]:
        return [hosts[1 + (reader + shard) % 2] for shard, hosts in enumerate(layout.shards)]

    if machine.role == "gateway" and uses_gateways:
        shards = layout.list_shards(layout.get_shard_set(machine.host))
        return ["gateway", *(list_replicas(index)[shard] for shard in shards)]
    if machine.role != "consumer":
        return []
    if consumer_count == 0:  # The floor: one reader per shard.
        return ["consumer", *(hosts[1] for hosts in layout.shards[index::len(layout.consumers)])]
    consumers = range(index, consumer_count, len(layout.consumers))
    if uses_gateways:
        pools = [layout.list_pool(machine.zone, each) for each in range(layout.shard_set_count)]
        return ["consumer", *(pool[each // 3 % len(pool)] for each in consumers for pool in pools)]
    return ["consumer", *(host for consumer in consumers for host in list_replicas(consumer))]


def run_model(machine: Machine, arguments: argparse.Namespace) -> None:
    """Runs fleet_model from the time --at."""
    if model_arguments := list_model_arguments(machine, arguments.consumers, arguments.gateways):
        sleep_until(arguments.at)
        command: list[str | Path] = [machine.bundle / "fleet_model", *model_arguments]
        command += [f"start={arguments.at}", f"port={arguments.port}"]
        command += [f"clock_host={machine.layout.coordinator}", f"clock_port={MODEL_CLOCK_PORT}"]
        command += [f"log_file={NODE_DATA_DIRECTORY}/model.log", *arguments.options.split()]
        machine.spawn(command, f"{arguments.name}.model").wait()


def pack_results(machine: Machine, arguments: argparse.Namespace) -> None:
    """Compresses the samples, and the start and the end of each log."""
    directory = machine.output_directory
    for path in [*directory.glob("*.log"), *directory.glob("samples.txt")]:
        content = path.read_bytes()
        if path.suffix == ".log" and len(content) > MAX_LOG_BYTES:
            content = content[: MAX_LOG_BYTES // 2] + b"\n...\n" + content[-MAX_LOG_BYTES // 2:]
        Path(f"{path}.xz").write_bytes(lzma.compress(content, preset=3))
        if arguments.delete:
            path.unlink()


Step = Callable[[Machine, argparse.Namespace], None]
# Each step's function, and the type of each argument. An option of the type bool is a flag.
STEPS: dict[str, tuple[Step, dict[str, type]]] = {
    "prepare": (prepare_machine, {}),
    "start": (start_cluster, {"release": str}),
    "wait": (wait_for_cluster, {"name": str, "--timeout": int}),
    "bench": (
        run_bench,
        {"name": str, "port": int, "--options": str, "--worker-options": str, "--gateways": bool},
    ),
    "outage": (run_outage, {"--zone": str, "--at": int, "--duration": int}),
    "restart": (run_restart, {"--hosts": str, "--at": int, "--interval": int, "--release": str}),
    "slowdown": (
        run_slowdown,
        {"--hosts": str, "--stopped-ms": int, "--at": int, "--duration": int},
    ),
    "profile": (run_profile, {"name": str, "--hosts": str, "--at": int, "--duration": int}),
    "model": (
        run_model,
        {"name": str, "port": int, "--at": int, "--consumers": int}
        | {"--options": str, "--gateways": bool},
    ),
    "pack": (pack_results, {"--delete": bool}),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine's name in layout.json")
    for option in ("--bundle", "--output-dir", "--data-dir"):
        parser.add_argument(option, type=Path, required=True)
    subparsers = parser.add_subparsers(required=True)
    for name, (function, options) in STEPS.items():
        step = subparsers.add_parser(name, help=function.__doc__)
        step.set_defaults(function=function)
        for option, option_type in options.items():
            if option_type is bool:
                step.add_argument(option, action="store_true")
            elif option.startswith("--"):
                is_required = not option.endswith("options")
                step.add_argument(option, type=option_type, required=is_required, default="")
            else:
                step.add_argument(option, type=option_type)
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(Machine(parsed.host, parsed.bundle, parsed.output_dir), parsed)
