"""Cluster lifecycle, fault injection and HTTP access, using only documented interfaces."""

import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from lib.mysql_client import TLS_CONTEXT, Connection, MySqlError

LAUNCHER = "bin/tidemark"
FIRST_PORT = int(os.environ.get("FIRST_TEST_PORT", "14000"))
BASE_PORTS = range(FIRST_PORT, FIRST_PORT + 500, 50)
CHECK_TIMEOUT_S = 540
thread_errors = []


class CheckFailure(Exception):
    """A checked property does not hold."""


def assert_true(condition, message):
    if not condition:
        raise CheckFailure(message)


def assert_minimum(count, minimum, description):
    assert_true(count >= minimum, f"{count} {description}, expected at least {minimum}")


def assert_no_violations(violations):
    if violations := list(violations):
        print(*violations[:20], sep="\n")
        raise CheckFailure(f"{len(violations)} violations, first: {violations[0]}")


def wait_until(predicate, description, timeout_s=60, interval_s=0.01):
    """Return the first truthy result of predicate, or fail after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert_no_violations(thread_errors)
        assert_true(time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}")
        time.sleep(interval_s)
    return result


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def reserve_ports(port_count):
    """Return a free base port and a socket that excludes concurrent checks while it is open."""
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        with suppress(OSError):
            port_lock = socket.create_server(("127.0.0.1", base_port + BASE_PORTS.step - 1))
            for port in range(base_port, base_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, port_lock
    raise CheckFailure(f"no {port_count} consecutive free ports in {BASE_PORTS}")


def read_process_status(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/status").read_text()
    return ""


def is_paused(pid):
    return "State:\tT" in read_process_status(pid)


def has_exited(pid):
    status = read_process_status(pid)
    return not status or ("State:\tZ" in status and "Threads:\t1\n" in status)


def signal_processes(pids, signal_number):
    for pid in pids:
        # kill(2) treats 0 and negative values as process groups.
        assert_true(isinstance(pid, int) and pid > 1, f"cluster status reports invalid pid {pid}")
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_retryable(status, body):
    """Return whether a request_json result is a transport failure or a retryable error."""
    return status is None or (status in (429, 503) and body["error"]["retryable"] is True)


class HttpClient(HTTPConnection):
    """A persistent connection that reconnects after a failure. Not thread-safe."""

    def __init__(self, node, api_key, timeout_s=10):
        super().__init__(node["http_url"].split("/")[2], timeout=timeout_s)
        self.uses_tls = node["http_url"].startswith("https:")
        self.headers = {"Content-Type": "application/json"}
        if api_key:
            self.headers["Authorization"] = f"Bearer {api_key}"

    def connect(self):
        super().connect()
        if self.uses_tls:
            self.sock = TLS_CONTEXT.wrap_socket(self.sock)

    def send_request(self, path, body=None):
        self.request("POST" if body else "GET", path, body and json.dumps(body), self.headers)
        return self.getresponse()

    def request_json(self, path, body=None):
        """Return (HTTP status, parsed body), or (None, description) after a transport failure."""
        try:
            response = self.send_request(path, body)
            is_stream = response.status == 200 and path.startswith("/v1/events")
            return response.status, {} if is_stream else json.loads(response.read())
        except (OSError, HTTPException) as error:
            self.close()
            return None, repr(error)


class Cluster:
    def __init__(self, shard_count):
        self.shard_count = shard_count
        self.base_port, self.port_lock = reserve_ports(20 * shard_count)
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="tidemark-script-"))
        self.directory = self.temporary_directory / "cluster"
        self.commands, self.paused_pids, self.reported_pids = [], set(), set()
        self.marker_ids = itertools.count(1)

    def spawn_launcher(self, *arguments, stdout=None):
        environment = {**os.environ, "TIDEMARK_CLIENT_CONFIG": str(self.directory / "client.json")}
        command = subprocess.Popen(
            [LAUNCHER, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            env=environment,
        )
        self.commands.append(command)
        return command

    def run_launcher(self, *arguments):
        exit_status = self.spawn_launcher(*arguments, stdout=subprocess.DEVNULL).wait()
        assert_true(exit_status == 0, f"{arguments[0]} exited with status {exit_status}")

    def spawn_command(self, action, stdout=None):
        options = {
            "start": ["--shards", str(self.shard_count), "--base-port", str(self.base_port)],
            "status": ["--json"],
            "stop": [],
        }[action]
        return self.spawn_launcher(
            "cluster", action, "--data-dir", self.directory, *options, stdout=stdout
        )

    def run_command(self, action, timeout_s=None):
        # A pipe would stay open if a background node inherited it.
        with tempfile.TemporaryFile() as output:
            exit_status = self.spawn_command(action, output).wait(timeout_s)
            assert_true(exit_status == 0, f"cluster {action} exited with status {exit_status}")
            output.seek(0)
            return output.read()

    def create_cluster(self):
        self.run_command("start")
        self.credentials = json.loads((self.directory / "client.json").read_text())
        for shard in range(self.shard_count):
            with self.connect_mysql(self.wait_for_nodes(shard)[0]) as connection:
                connection.execute_sql(
                    "CREATE DATABASE bars CHARACTER SET utf8mb4; "
                    "CREATE TABLE bars.markers (id INT PRIMARY KEY)"
                )

    def destroy_cluster(self):
        self.resume_processes()
        for command in self.commands:
            command.kill()
        try:
            self.run_command("stop", timeout_s=45)
        finally:
            for pid in self.reported_pids:
                with suppress(OSError):  # The command line test excludes reused pids.
                    if bytes(self.directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
                        signal_processes([pid], signal.SIGKILL)
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_nodes(self, shard=0):
        """Return the status of the nodes of shard, primary first."""
        shards = json.loads(self.run_command("status", timeout_s=30))["shards"]
        nodes = next(entry["nodes"] for entry in shards if entry["shard"] == shard)
        self.reported_pids.update(node.get(name) for node in nodes for name in ("pid", "mysql_pid"))
        return sorted(nodes, key=lambda node: (node["role"] != "primary", node["id"]))

    def wait_for_nodes(self, shard=0):
        def get_healthy_nodes():
            nodes = self.get_nodes(shard)
            return [node["role"] for node in nodes] == ["primary", "replica", "replica"] and nodes

        return wait_until(get_healthy_nodes, f"1 primary and 2 replicas in shard {shard}", 90, 0.5)

    def wait_for_primary(self, timeout_s, shard=0):
        return wait_until(
            lambda: (node := self.get_nodes(shard)[0])["role"] == "primary" and node,
            f"a primary in shard {shard}",
            timeout_s,
            0.2,
        )

    def wait_for_copies(self, shard=0):
        """Return the nodes and a token once each MySQL server shows all acknowledged commits."""

        def get_synchronized_nodes():
            nodes = self.wait_for_nodes(shard)
            with suppress(OSError, MySqlError), self.connect_mysql(nodes[0]) as connection:
                [[gtid_set]] = connection.execute_sql("SELECT @@GLOBAL.gtid_executed")
                request = {"shard": shard, "gtid": gtid_set.decode()}
                # A primary names a replica, and gtid_set is its own, so only replicas are asked.
                replies = [
                    self.connect_http(node).request_json("/v1/wait", request) for node in nodes[1:]
                ]
                if all(
                    status == 200 and reply["mysql_address"] == node["mysql_address"]
                    for node, (status, reply) in zip(nodes[1:], replies)
                ):
                    return nodes, replies[0][1]["token"]

        return wait_until(get_synchronized_nodes, f"3 current copies of shard {shard}", 90, 0.5)

    def pause_processes(self, *pids):
        self.paused_pids.update(filter(None, pids))
        signal_processes(pids, signal.SIGSTOP)
        wait_until(lambda: all(map(is_paused, pids)), f"SIGSTOP of pids {pids}", 10, 0.001)

    def resume_processes(self):
        signal_processes(self.paused_pids, signal.SIGCONT)
        self.paused_pids.clear()

    def kill_node(self, node):
        pids = node["pid"], node["mysql_pid"]
        assert_true(not any(map(has_exited, pids)), f"{node['id']}: pids {pids} are not running")
        signal_processes(pids, signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, pids)), f"exit of pids {pids}")

    def get_data_directory(self, node):
        data_directory = (self.directory / node["data_directory"]).resolve()
        assert_true(
            self.directory.resolve() in data_directory.parents,
            f"data_directory {data_directory} is outside --data-dir",
        )
        return data_directory

    def destroy_nodes(self, *nodes):
        """Kill nodes and delete their data directories."""
        signal_processes([node["pid"] for node in nodes], signal.SIGSTOP)  # Prevents role changes.
        for node in nodes:
            self.kill_node(node)
        for node in nodes:
            shutil.rmtree(self.get_data_directory(node))

    def run_sql(self, node, sql):
        with self.connect_mysql(node) as connection:
            return connection.execute_sql(sql)

    def connect_mysql(self, node):
        account = self.credentials["mysql"]
        return Connection(node["mysql_address"], account["user"], account["password"])

    def write_marker(self, connection):
        """Commit a row whose event follows those of all earlier commits, and return its id."""
        marker_id = next(self.marker_ids)
        connection.execute_sql(f"INSERT INTO bars.markers VALUES ({marker_id})")
        return marker_id

    def connect_http(self, node, timeout_s=10):
        return HttpClient(node, self.credentials["api_key"], timeout_s)

    def request_with_retries(self, node, path, **body):
        def send_attempt():
            status, reply = self.connect_http(node).request_json(path, body)
            assert_true(
                status == 200 or is_retryable(status, reply),
                f"{path} on {node['id']} returned {status} {reply} for {body}",
            )
            return status == 200 and reply

        return wait_until(send_attempt, f"status 200 from {path} on {node['id']}", 60, 0.1)

    def collect_events(self, node, token, marker_id, shard=0, timeout_s=30):
        """Return the events between token and marker_id, and any non-retryable stream error."""
        events, deadline = [], time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            with suppress(OSError, HTTPException), closing(self.connect_http(node)) as client:
                for line in client.send_request(f"/v1/events?shard={shard}&from={token}"):
                    event = json.loads(line)
                    if "error" in event and not event["error"]["retryable"]:
                        return events, event["error"]
                    if "error" in event or time.monotonic() > deadline:
                        break
                    token = event["token"]
                    if event["op"] == "c" and event["source"]["table"] == "markers":
                        if event["after"]["id"] == marker_id:
                            return events, None
                    elif event["op"] != "heartbeat":
                        events.append(event)
            time.sleep(0.1)
        raise CheckFailure(f"no event for marker {marker_id} from {node['id']} in {timeout_s} s")


class Subscription:
    """Passes events to handle_event on its own thread. Resumes on a random one of nodes."""

    def __init__(self, cluster, nodes, shard, start, handle_event):
        self.cluster, self.nodes, self.shard = cluster, nodes, shard
        self.resume_token, self.handle_event = start, handle_event
        self.marker_tokens, self.last_error, self.is_closed = {}, None, False
        self.is_live = False  # True from the first line that is not part of a snapshot.
        start_thread(self.consume_events)

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.is_closed = True

    def consume_events(self):
        node = self.nodes[0]
        while not self.is_closed:
            path = f"/v1/events?shard={self.shard}&from={self.resume_token}"
            try:
                with closing(self.cluster.connect_http(node, timeout_s=5)) as client:
                    self.consume_response(client.send_request(path))
            except (OSError, HTTPException) as error:
                self.last_error = f"{node['id']}: {error!r}"
            time.sleep(0.1)
            node = random.choice(self.nodes)

    def consume_response(self, response):
        if response.status != 200:
            raise HTTPException(response.status, response.read())
        while not self.is_closed and (line := response.readline()).endswith(b"\n"):
            event = json.loads(line)
            if "error" in event:
                raise HTTPException(event["error"])
            if event["op"] != "heartbeat":
                self.handle_event(event)
            if event["op"] in ("c", "r") and event["source"]["table"] == "markers":
                self.marker_tokens[event["after"]["id"]] = event["token"]
            self.resume_token = event.get("cursor") or event["token"]
            self.is_live = "cursor" not in event

    def wait_for_marker(self, marker_id):
        """Return the token of the event for marker_id, once any snapshot has ended."""
        try:
            return wait_until(
                lambda: self.is_live and self.marker_tokens.get(marker_id),
                "event of the last commit",
            )
        except CheckFailure as failure:
            raise CheckFailure(f"{failure}; last stream error: {self.last_error}") from None


def record_thread_error(arguments):
    threading.__excepthook__(arguments)
    thread_errors.append(f"{arguments.thread.name} raised {arguments.exc_value!r}")


def run_check(check, shard_count=1):
    """Run check(cluster) on a new cluster, print its figure or first failure last, and exit."""
    if not os.access(LAUNCHER, os.X_OK):
        sys.exit(f"FAIL: no executable {LAUNCHER} in the working directory")
    sys.stdout.reconfigure(line_buffering=True)
    threading.excepthook = record_thread_error
    for signal_number in (signal.SIGTERM, signal.SIGHUP, signal.SIGALRM):
        signal.signal(signal_number, lambda number, _: sys.exit(f"timeout or signal {number}"))
    signal.alarm(CHECK_TIMEOUT_S)
    cluster, errors = Cluster(shard_count), []
    try:
        cluster.create_cluster()
        figure = check(cluster)
        assert_no_violations(thread_errors)
    except BaseException as error:
        traceback.print_exc()
        errors.append(error)
    signal.alarm(0)
    threading.excepthook = lambda _arguments: None
    try:
        cluster.destroy_cluster()
    except BaseException as error:
        errors.append(error)
    shutil.rmtree(cluster.temporary_directory, ignore_errors=True)
    if errors:
        sys.exit(f"FAIL: {errors[0] if isinstance(errors[0], CheckFailure) else repr(errors[0])}")
    print(figure)
