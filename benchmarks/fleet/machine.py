"""One machine of a fleet, and the server process that it runs."""

import os
import select
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from layout import GATEWAY_PORT, NODE_DATA_DIRECTORY, POOLS_MARKER_NAME, load_layout

STATE_DIRECTORY = NODE_DATA_DIRECTORY.parent
RELEASE_DIRECTORY = STATE_DIRECTORY / "release"
CLUSTER_DIRECTORY = STATE_DIRECTORY / "cluster"
LAUNCHER = RELEASE_DIRECTORY / "bin/tidemark"
PID_FILE = STATE_DIRECTORY / "server.pid"


class Machine:
    """`index` is a node's shard, and otherwise the machine's index within its role."""

    def __init__(self, host: str, bundle: Path, output_directory: Path) -> None:
        self.host = host
        self.bundle = bundle.resolve()
        self.output_directory = output_directory
        self.layout = layout = load_layout(bundle)
        self.zone = layout.zone_by_host[host]
        self.role, self.index, self.copy_index = "coordinator", 0, 0
        for role, hosts in (
            ("writer", layout.writers),
            ("consumer", layout.consumers),
            ("gateway", layout.gateways),
        ):
            if host in hosts:
                self.role, self.index = role, hosts.index(host)
        for shard, hosts in enumerate(layout.shards):
            if host in hosts:
                self.role, self.index, self.copy_index = "node", shard, hosts.index(host)
        os.environ["TIDEMARK_MYSQL_HOME"] = str(self.bundle / "mysql")
        os.environ["TIDEMARK_CLIENT_CONFIG"] = str(CLUSTER_DIRECTORY / "client.json")
        os.environ["TIDEMARK_ZONE"] = self.zone

    def spawn(self, command: list[str | Path], log_name: str) -> subprocess.Popen[bytes]:
        with open(self.output_directory / log_name, "ab") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def install_release(self, name: str, data_directory: Path) -> None:
        """Replaces the installed release, and deletes the data of its cluster."""
        for directory in (STATE_DIRECTORY, data_directory):
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(parents=True)
        NODE_DATA_DIRECTORY.symlink_to(data_directory)
        self.install_programs(name)
        shutil.copytree(self.bundle / "releases" / name / "cluster", CLUSTER_DIRECTORY)
        subprocess.run(["chmod", "-R", "go-rwx", CLUSTER_DIRECTORY], check=True)

    def install_programs(self, name: str) -> None:
        """Replaces the installed release, and keeps the cluster's files and data."""
        shutil.rmtree(RELEASE_DIRECTORY, ignore_errors=True)
        for part in ("bin", "conf", "lib"):
            shutil.copytree(self.bundle / "releases" / name / part, RELEASE_DIRECTORY / part)

    def start_server(self) -> None:
        bundles = CLUSTER_DIRECTORY / "bundles"
        command: list[str | Path]
        if self.role == "node":
            node_id = f"s{self.index}-{'abc'[self.copy_index]}"
            config = bundles / node_id / "cluster.yaml"
            command = [LAUNCHER, "node", "--config", config, "--node-id", node_id]
        elif self.role == "gateway":
            command = [LAUNCHER, "gateway", "--listen", f"0.0.0.0:{GATEWAY_PORT}"]
            command += ["--certificates", bundles / self.host]
            command += ["--http-port", str(GATEWAY_PORT + 1)]
            if has_pools():
                shards = self.layout.list_shards(self.layout.get_shard_set(self.host))
                command += ["--shards", f"{shards[0]}-{shards[-1]}", "--zone", self.zone]
                command += ["--id", self.host]
        else:
            return
        PID_FILE.write_text(str(self.spawn(command, "server.log").pid))


def has_pools() -> bool:
    """Returns whether the installed release's gateways register."""
    return (CLUSTER_DIRECTORY / POOLS_MARKER_NAME).exists()


def list_server_processes() -> list[int]:
    """Returns the ids of this machine's node or gateway, and of its descendants."""
    children_by_parent: dict[int, list[int]] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            parent = int(path.read_text().rpartition(")")[2].split()[1])
            children_by_parent.setdefault(parent, []).append(int(path.parent.name))
    pids = [int(PID_FILE.read_text())] if PID_FILE.exists() else []
    for pid in pids:
        pids.extend(children_by_parent.get(pid, []))
    return pids


def stop_server() -> None:
    """Sends SIGTERM to this machine's node or gateway, and waits for its exit."""
    with suppress(ProcessLookupError), os.fdopen(os.pidfd_open(int(PID_FILE.read_text()))) as pidfd:
        signal.pidfd_send_signal(pidfd.fileno(), signal.SIGTERM)
        select.select([pidfd], [], [])


def send_signal(pids: list[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)
