#!/usr/bin/env python3
"""Measures gateways and consumers in the shape of the full fleet, behind synthetic nodes.

Three consumers on one thread, each with two gateways of 16 shards, are one consumer of the fleet.
Run it as root under `unshare --net`, which gives it its own ports and packet counters.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

SOURCES = Path(__file__).parent
NODE_PORT = 10500
GATEWAY_PORT = 10600
ZGC = "-XX:+UseZGC -Xlog:disable"
COMMON_OPTIONS = [
    "-XX:ActiveProcessorCount=4",
    "--enable-native-access=ALL-UNNAMED",
    "-Dsun.misc.unsafe.memory.access=allow",
    "-Dio.netty.leakDetection.level=disabled",
    "-XX:+UseTransparentHugePages",
    "-XX:MetaspaceSize=128m",
]


def write_configuration(directory: Path, shard_count: int, gateway_count: int) -> None:
    commands = """
    key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 9'
    openssl req -x509 $key -keyout ca.key -out ca.pem -subj /CN=ca
    openssl req -x509 $key -keyout key.pem -out cert.pem -subj /CN=server -CA ca.pem -CAkey ca.key \
      -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false
    cat cert.pem key.pem >gateway.pem"""
    subprocess.run(["sh", "-ec", commands], cwd=directory, check=True, capture_output=True)
    node = {"http_url": "https://127.0.0.1:10999", "mysql_address": "127.0.0.1:10998"}
    shards = [
        {"shard": n, "nodes": [{"id": f"s{n}", "address": f"127.0.0.1:{NODE_PORT + n}", **node}]}
        for n in range(shard_count)
    ]
    config: dict[str, object] = {"api_key": "key", "admin_key": "admin", "shards": shards}
    config["fixed_addresses"] = True
    config["ca_certificate"] = (directory / "ca.pem").read_text()
    (directory / "nodes.json").write_text(json.dumps(config))
    ports = range(GATEWAY_PORT, GATEWAY_PORT + gateway_count)
    config["gateways"] = [{"address": f"127.0.0.1:{port}", "tls": True} for port in ports]
    (directory / "client.json").write_text(json.dumps(config))


def read_counters(pids: list[int]) -> list[float]:
    """Returns the CPU seconds without those of the JIT compiler, and the threads' wakeups."""
    seconds = wakeup_count = 0.0
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            if "Compiler" not in (task / "comm").read_text():
                seconds += int((task / "schedstat").read_text().split()[0]) / 1e9
                status = (task / "status").read_text()
                wakeup_count += int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
        except OSError:
            pass  # The thread has ended.
    return [seconds, wakeup_count]


def read_traffic() -> list[float]:
    """Returns the packets and bytes of the consumers' connections, in both directions."""
    ports = f"dport = :{GATEWAY_PORT} or dport = :{GATEWAY_PORT + 1}"
    text = subprocess.run(["ss", "-tinH", ports], capture_output=True, text=True).stdout
    fields = [field.partition(":") for field in text.split()]
    return [
        sum(int(value) for name, _, value in fields if name in names)
        for names in (("segs_in", "segs_out"), ("bytes_received", "bytes_sent"))
    ]


def pause_randomly(pid: int, pause_ms: int, share: float, done: threading.Event) -> None:
    while not done.wait(random.expovariate(share / (1 - share) / pause_ms * 1000)):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(pause_ms / 1000)
        os.kill(pid, signal.SIGCONT)


def measure(options: argparse.Namespace, processes: list[subprocess.Popen[str]]) -> None:
    directory = options.directory

    def start_java(name: str, libraries: Path, *arguments: object) -> subprocess.Popen[str]:
        command = [options.java, *COMMON_OPTIONS, "-cp", f"{libraries}/*:{directory}/classes"]
        if options.profiler and name != "nodes":
            command.append(f"-agentpath:{options.profiler}")
        with open(directory / f"{name}.log", "w") as log:
            command += map(str, arguments)
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        processes.append(process)
        return process

    def read_line(process: subprocess.Popen[str]) -> str:
        assert process.stdout is not None
        return next(line for line in process.stdout if not line.startswith("Profiling"))

    nodes = start_java(
        "nodes", options.node_libraries, "-Xms2g", "-Xmn1500m", "-XX:+UseParallelGC",
        "io.tidemark.server.gateway.SyntheticNodes", directory, NODE_PORT, options.shards,
        options.rate,
    )
    read_line(nodes)
    gateways = [
        start_java(
            f"gateway-{index}", options.libraries, "-Xms3g", "-Xmx3g", "-XX:+AlwaysPreTouch",
            *options.gateway_options.split(),
            "io.tidemark.cli.Main", "gateway", "--listen", f"127.0.0.1:{GATEWAY_PORT + index}",
            "--client-config", directory / "nodes.json", "--certificates", directory,
        ).pid
        for index in (0, 1)
    ]
    while not all("Serving" in (directory / f"gateway-{n}.log").read_text() for n in (0, 1)):
        time.sleep(0.5)
    time.sleep(3)
    consumer = start_java(
        "consumer", options.libraries, "-Xms2g", "-XX:+AlwaysPreTouch",
        *options.consumer_options.split(), "io.tidemark.testkit.load.CheckedConsumers",
        directory / "client.json", options.consumers, options.threads,
        options.warmup, options.duration,
    )
    read_line(consumer)
    done = threading.Event()
    pids_by_name: dict[str, list[int]] = {"gateways": gateways, "consumer": [consumer.pid]}
    for pid in pids_by_name.get(options.pause, []):
        arguments = (pid, options.pause_ms, options.pause_share, done)
        threading.Thread(target=pause_randomly, args=arguments).start()
    first = read_counters([consumer.pid]) + read_counters(gateways) + read_traffic()
    if options.command:
        environment = {**os.environ, "CONSUMER": str(consumer.pid), "GATEWAY": str(gateways[0])}
        subprocess.Popen(options.command, shell=True, env=environment)
    read_line(consumer)
    last = read_counters([consumer.pid]) + read_counters(gateways) + read_traffic()
    done.set()
    count, p50, p99, p999, error_count = read_line(consumer).split()
    used = [(end - start) / options.duration for start, end in zip(first, last)]
    rate = int(count) / options.duration
    print(
        f"{options.libraries.name}: {rate:.0f}/s, {p50} / {p99} / {p999} ms, {error_count} errors;"
        f" consumer {used[0] / rate * 1e6:.2f} us, {used[1]:.0f} wakeups/s;"
        f" gateway {used[2] / 2:.3f} cores, {used[3] / 2:.0f} wakeups/s;"
        f" {used[4] / options.consumers:.0f} packets/s, {used[5] / rate:.0f} B"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("libraries", type=Path, help="the lib directory of the measured build")
    parser.add_argument("--node-libraries", type=Path, help="that of the nodes; default: the same")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--java", default="java", help="25 or later for the default options")
    parser.add_argument("--gateway-options", default=f"{ZGC} -XX:ZCollectionIntervalMinor=4")
    parser.add_argument("--consumer-options", default=f"{ZGC} -XX:ZCollectionIntervalMinor=1")
    parser.add_argument("--profiler", help="a native agent for gateways and consumers")
    parser.add_argument("--command", help="runs during the measurement, with $CONSUMER, $GATEWAY")
    parser.add_argument("--pause", choices=("gateways", "consumer"), default="")
    parser.add_argument("--pause-share", type=float, default=0.05)
    parser.add_argument("--listed-gateways", type=int, choices=(1, 2), default=2)
    defaults = {"shards": 16, "consumers": 3, "warmup": 20, "duration": 10, "pause-ms": 50}
    defaults |= {"threads": 1, "rate": 1458}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.node_libraries = options.node_libraries or options.libraries
    options.directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    write_configuration(options.directory, options.shards, options.listed_gateways)
    if not (options.directory / "classes").exists():
        javac = ["javac", "-proc:none", "-cp", f"{options.node_libraries}/*"]
        javac += ["-d", str(options.directory / "classes"), *map(str, SOURCES.glob("*.java"))]
        subprocess.run(javac, check=True)
    processes: list[subprocess.Popen[str]] = []
    try:
        measure(options, processes)
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main()
