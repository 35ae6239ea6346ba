#!/usr/bin/env python3
"""Print the bytes and CPU time per read-back of each variant of the frames, over TLS.

Run it in a built checkout. Variants other than `all` need switches.patch. The bytes are the TCP
payload of the consumers' sockets, and the times are those of the I/O threads on both sides.
"""

import argparse
import copy
import json
import os
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DISABLED_BY_VARIANT = {
    "none": "COMPACT_EVENTS,COMPACT_READS,ZSTD_BLOCKS",
    "events": "COMPACT_READS,ZSTD_BLOCKS",
    "batches": "COMPACT_EVENTS,ZSTD_BLOCKS,UNCHANGED",
    "unchanged": "COMPACT_EVENTS,ZSTD_BLOCKS",
    "zstd": "COMPACT_EVENTS,COMPACT_READS",
    "no-zstd": "ZSTD_BLOCKS",
    "all": "",
}
MIXED_TRAFFIC = "cascades,text-keys,virtual-column,json,old-reads,related-reads,table-consumers"
SAMPLE_S = 10


def run_tidemark(*arguments: object) -> None:
    subprocess.run(["bin/tidemark", *map(str, arguments)], check=True, capture_output=True)


def measure_cpu_ns(process_ids: list[int], thread_prefix: str) -> int:
    tasks = [task for pid in process_ids for task in Path(f"/proc/{pid}/task").iterdir()]
    total_ns = 0
    for task in tasks:
        try:
            if (task / "comm").read_text().startswith(thread_prefix):
                total_ns += int((task / "schedstat").read_text().split()[0])
        except OSError:
            continue  # The thread has ended.
    return total_ns


def count_socket_bytes(process_id: int, ports: list[int]) -> int:
    condition = " or ".join(f"dport = :{port}" for port in ports)
    lines = subprocess.check_output(["ss", "-tinpHO", condition], text=True).splitlines()
    text = " ".join(line for line in lines if f"pid={process_id}," in line)
    return sum(map(int, re.findall(r"bytes_(?:received|sent):(\d+)", text)))


class Cluster:
    """One shard with TLS, and optionally a gateway through which the consumers connect."""

    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.client_file = directory / "client.json"
        run_tidemark("cluster", "start", "--data-dir", directory, "--base-port", base_port)
        run_tidemark("cluster", "stop", "--data-dir", directory)
        cluster_file = directory / "cluster.yaml"
        cluster_file.write_text(
            re.sub(r"(?m)^( +)host: .*", r"\g<0>\n\1bind_host: 0.0.0.0", cluster_file.read_text())
        )
        run_tidemark("cluster", "start", "--data-dir", directory)
        self.config = json.loads(self.client_file.read_text())
        self.node_http_ports = [base_port + 1 + 5 * index for index in range(3)]
        self.http_ports = self.node_http_ports
        self.binary_ports = [port + 1 for port in self.http_ports]
        pid_files = (directory / "run").glob("*.pid")
        self.process_ids = [int(file.read_text().split()[0]) for file in pid_files]
        self.gateway: subprocess.Popen[bytes] | None = None

    def start_gateway(self, port: int) -> None:
        certificates = self.directory / f"gateway-{port}"
        options = [f"--client-config={self.client_file}"]
        run_tidemark(
            "certificates", "issue-gateway", *options, "--host=127.0.0.1", "--output", certificates
        )
        options += [f"--listen=127.0.0.1:{port}", f"--http-port={port + 1}"]
        self.gateway = subprocess.Popen(
            ["bin/tidemark", "gateway", *options, f"--certificates={certificates}"],
            stderr=subprocess.DEVNULL,
        )
        self.process_ids, self.binary_ports = [self.gateway.pid], [port]
        self.http_ports = [port + 1]
        self.client_file = self.directory / f"client-{port}.json"
        gateways = [{"address": f"127.0.0.1:{port}", "tls": True}]
        self.client_file.write_text(json.dumps({**self.config, "gateways": gateways}))
        time.sleep(6)

    def fetch_text(self, port: int, path: str) -> str:
        context = ssl.create_default_context(cadata=self.config["ca_certificate"])
        headers = {"Authorization": "Bearer " + self.config["admin_key"]}
        request = urllib.request.Request(f"https://127.0.0.1:{port}{path}", headers=headers)
        with urllib.request.urlopen(request, context=context) as response:
            return str(response.read().decode())

    def find_primary_address(self) -> str:
        for port in self.node_http_ports:
            if json.loads(self.fetch_text(port, "/v1/status"))["role"] == "primary":
                return f"127.0.0.1:{port - 1}"
        raise RuntimeError("the shard has no primary")

    def read_counters(self, consumer_id: int) -> list[float]:
        """Return events, socket writes, bytes, and the CPU time of the servers and the clients."""
        text = "\n".join(self.fetch_text(port, "/metrics") for port in self.http_ports)
        return [
            *(
                sum(map(float, re.findall(rf"(?m)^tidemark_binary_{name}_total\S* (\S+)", text)))
                for name in ("events", "flushes")
            ),
            count_socket_bytes(consumer_id, self.binary_ports),
            measure_cpu_ns(self.process_ids, "tidemark-binary"),
            measure_cpu_ns([consumer_id], "tidemark-client"),
        ]

    def stop(self) -> None:
        if self.gateway is not None:
            self.gateway.terminate()
        run_tidemark("cluster", "stop", "--data-dir", self.directory)


def create_load_command(cluster: Cluster, options: argparse.Namespace, total_s: int) -> list[str]:
    if options.workload in ("single-row", "mixed"):
        return [
            "bin/tidemark", "bench", f"--client-config={cluster.client_file}", "--seed=7",
            f"--workload={options.workload}", f"--consumers={options.consumers}", "--orders=10000",
            f"--rate={options.rate}", "--key-skew=0.6", f"--warmup={options.warmup_s}s",
            f"--duration={total_s - options.warmup_s}s",
            *([f"--traffic={MIXED_TRAFFIC}"] if options.workload == "mixed" else []),
        ]
    class_path = "cli/target/tidemark-cli.jar:" + Path("cli/target/classpath.txt").read_text()
    return [
        "java", "-cp", class_path.strip(), str(Path(__file__).with_name("UpdateLoad.java")),
        str(cluster.client_file), str(options.consumers), str(options.rate),
        str(total_s), cluster.find_primary_address(),
        "0" if options.workload == "wide" else options.workload,
    ]


def measure_variant(cluster: Cluster, options: argparse.Namespace, variant: str) -> str:
    with subprocess.Popen(
        create_load_command(cluster, options, options.warmup_s + SAMPLE_S + 6),
        env={**os.environ, "JAVA_TOOL_OPTIONS": "-Ddisabled=" + DISABLED_BY_VARIANT[variant]},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as load:
        if not any("Starting the load" in line for line in load.stderr or []):
            return f"{variant} did not start"
        time.sleep(options.warmup_s)
        first = cluster.read_counters(load.pid)
        time.sleep(SAMPLE_S)
        last = cluster.read_counters(load.pid)
        load.communicate()
    events, writes, byte_count, server_ns, client_ns = (b - a for a, b in zip(first, last))
    return (
        f"{variant} {byte_count / events:.0f} B {server_ns / events:.0f}/{client_ns / events:.0f}"
        f" ns {events / writes:.1f}/write{' FAILED' if load.returncode else ''}"
    )


def measure_concurrently(cluster: Cluster, options: argparse.Namespace) -> list[str]:
    """Give each variant a gateway and consumers, so that a busy machine slows all of them alike."""
    views = [copy.copy(cluster) for _ in options.variants]
    try:
        for index, view in enumerate(views):
            view.start_gateway(options.base_port + 20 + 2 * index)
        # Creates the tables.
        subprocess.run(create_load_command(cluster, options, 0), check=True, capture_output=True)
        with ThreadPoolExecutor(len(views)) as pool:
            results = pool.map(measure_variant, views, [options] * len(views), options.variants)
            return list(results)
    finally:
        for view in views:
            if view.gateway is not None:
                view.gateway.terminate()


def measure_sequentially(cluster: Cluster, options: argparse.Namespace) -> list[str]:
    if options.gateway:
        cluster.start_gateway(options.base_port + 20)
    measure_variant(cluster, options, "all")  # Warms the servers up.
    return [measure_variant(cluster, options, name) for name in options.variants]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help="single-row, mixed, wide, or the rows per transaction")
    parser.add_argument("variants", nargs="+", choices=DISABLED_BY_VARIANT)
    parser.add_argument("--gateway", action="store_true")
    parser.add_argument("--concurrent", action="store_true", help="not for single-row and mixed")
    parser.add_argument("--consumers", type=int, default=30)
    parser.add_argument("--rate", type=int, default=100)
    parser.add_argument("--warmup-s", type=int, default=10)
    parser.add_argument("--base-port", type=int, default=7100)
    options = parser.parse_args()
    os.environ["TIDEMARK_SKIP_BUILD"] = "1"
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", options.base_port)
        try:
            measure = measure_concurrently if options.concurrent else measure_sequentially
            results = measure(cluster, options)
        finally:
            cluster.stop()
    print(f"{options.workload}:", "; ".join(results))


if __name__ == "__main__":
    main()
