"""Checks Java groups with dead letters, Python groups and server-sent events under faults.

Promises: B3, B4, E5, G1 to G3, G7, G8, G14, G16, G17, H7 and P6.

Usage: run_group_faults.py [faults] [lossless-fork] [fork] [restore] [add-shard]

Trigger: each named phase, in order, beside one writer per shard. Without one, it is the
control.

Failure: a group omits an acknowledged row, delivers a shard's rows out of order, reads back an
absent row, or has a dead letter that did not fail.
"""

import itertools
import json
import logging
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPException
from typing import Any

from lib.harness import (
    LAUNCHER,
    CheckFailure,
    Cluster,
    assert_no_violations,
    has_exited,
    run_check,
    signal_processes,
    start_thread,
    wait_until,
)
from lib.mysql_client import MySqlError

GROUPS = ["java-batches", "java-events", "python-latest", "python-snapshot"]
MEMBER_SOURCE = r"""
import io.tidemark.client.*;
import io.tidemark.protocol.*;
import java.nio.file.Path;
import java.util.*;

public class Member {
  static void printEvent(String group, String outcome, ChangeEvent event) {
    System.out.print(group + " " + outcome + " " + event.token().shard() + " "
        + event.key().getLong(0) + " " + event.operation().getJsonName() + "\n");
  }

  static void handleEvents(TidemarkClient client, String group, List<ChangeEvent> events)
      throws Exception {
    var rows = client.readRows(events);
    if (events.stream().anyMatch(event -> event.key().getLong(0) % 97 == 0)) {
      throw new IllegalArgumentException("the id is a multiple of 97");
    }
    for (int index = 0; index < events.size(); index++) {
      printEvent(group, rows.get(index) == null ? "absent" : "handled", events.get(index));
    }
  }

  static GroupOptions createOptions(String group) {
    return GroupOptions.of(group).withParallelism(4).withFilter(event -> event.key() != null)
        .withDeadLetterHandler(3, (event, error) -> printEvent(group,
            error instanceof TidemarkException cause ? cause.getCode().name() : "dead", event));
  }

  public static void main(String[] arguments) throws Exception {
    var request = SubscriptionRequest.builder().table("bars.markers").build();
    var client = TidemarkClient.connect(Path.of(arguments[0]));
    var consumers = Map.of(
        "java-batches", client.joinGroupWithBatches(createOptions("java-batches"), request,
            events -> handleEvents(client, "java-batches", events)),
        "java-events", client.joinGroup(createOptions("java-events"), request,
            event -> handleEvents(client, "java-events", List.of(event))));
    while (true) {
      Thread.sleep(1000);
      consumers.forEach((group, consumer) -> consumer.getShardFailures().forEach(error ->
          System.out.print(group + " failure " + error.getShard()
              + " 0 " + error.getCode() + "\n")));
    }
  }
}
"""


def run_python_member(config_file: str) -> None:
    sys.path.insert(0, "client-python")
    import tidemark

    logging.basicConfig(format="%(asctime)s %(process)d %(message)s")
    client = tidemark.Client(config_file)

    def handle_events(group: str, events: list[Any]) -> None:
        events = [event for event in events if event.key]
        if random.random() < 0.02:
            raise ConnectionError("the sink is down")
        for event, row in zip(events, client.read_rows(events)):
            outcome = "handled" if row else "absent"
            os.write(1, f"{group} {outcome} {event.shard} {event.key['id']} {event.op}\n".encode())

    members = {}
    for start in ("latest", "snapshot"):
        group = f"python-{start}"
        handler = partial(handle_events, group)
        members[group] = client.join_group(group, ["bars.markers"], handler, start=start)
        start_thread(members[group].run)
    while True:
        time.sleep(1)
        for group, member in members.items():
            for shard, error in member.get_shard_failures().items():
                os.write(1, f"{group} failure {shard} 0 {error.code}\n".encode())


class Scenario:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.directory = cluster, cluster.temporary_directory
        self.config_file = cluster.directory / "cluster.yaml"
        self.output = (self.directory / "output").open("ab", buffering=0)
        self.acknowledged_ids: dict[int, set[int]] = defaultdict(set)
        self.is_writing = False
        (self.directory / "Member.java").write_text(MEMBER_SOURCE)
        class_path = subprocess.check_output([LAUNCHER, "classpath"], text=True).strip()
        subprocess.run(["javac", "-cp", class_path, self.directory / "Member.java"], check=True)
        java = ["java", "-XX:TieredStopAtLevel=1", "-cp", f"{class_path}:{self.directory}"]
        self.commands = [[*java, "Member"], [sys.executable, __file__, "--member"]] * 2
        self.members = [self.start_member(index) for index in range(4)]

    def start_member(self, index: int) -> subprocess.Popen[bytes]:
        command = [*self.commands[index], str(self.cluster.directory / "client.json")]
        with (self.directory / f"member-{index}.log").open("ab") as log:
            self.cluster.commands.append(subprocess.Popen(command, stdout=self.output, stderr=log))
        return self.cluster.commands[-1]

    def start_node(self, node: dict[str, Any]) -> None:
        command = [LAUNCHER, "node", "--config", str(self.config_file), "--node-id", node["id"]]
        with (self.directory / "nodes.log").open("ab") as log:
            self.cluster.commands.append(subprocess.Popen(command, stdout=log, stderr=log))

    def write_rows(self, shard: int, nodes: list[dict[str, Any]]) -> None:
        for node in itertools.cycle(nodes):
            with suppress(OSError, MySqlError), self.cluster.connect_mysql(node) as connection:
                connection.socket.settimeout(2)
                while self.is_writing:
                    self.acknowledged_ids[shard].add(self.cluster.write_marker(connection))
                    time.sleep(0.04)
            time.sleep(0.1)

    def stream_events(self, nodes: list[dict[str, Any]]) -> None:
        last_event_id = ""
        while True:
            client = self.cluster.connect_http(random.choice(nodes), 3)
            client.headers.update({"Accept": "text/event-stream", "Last-Event-ID": last_event_id})
            path = "/v1/events?from=snapshot&shard=0&shard=1&table=bars.markers"
            with suppress(OSError, HTTPException), closing(client):
                fields: dict[str, str] = {}
                for line in itertools.islice(client.send_request(path), random.randrange(900)):
                    name, _, value = line.decode().strip().partition(": ")
                    fields[name] = value
                    if line == b"\n":
                        event = json.loads(fields["data"])
                        if event.get("key"):
                            text = f"{event['source']['shard']} {event['key']['id']} {event['op']}"
                            self.output.write(f"sse handled {text}\n".encode())
                        last_event_id = fields.get("id", last_event_id)
            time.sleep(0.1)

    def read_records(self) -> list[list[str]]:
        records = map(str.split, (self.directory / "output").read_text().splitlines())
        return [each for each in records if len(each) == 5 and each[0] in [*GROUPS, "sse"]]

    def find_missing_ids(self, groups: list[str]) -> list[str]:
        delivered = {(each[0], int(each[3])) for each in self.read_records()}
        return [
            f"{group} lacks {len(missing)} rows of shard {shard}: {missing[:3]} to {missing[-1]}"
            for group in groups
            for shard, row_ids in self.acknowledged_ids.items()
            if (missing := [each for each in sorted(row_ids) if (group, each) not in delivered])
        ]

    def inject_faults(self) -> None:
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline:
            nodes = self.cluster.wait_for_nodes(random.randrange(2))
            node, index = random.choice([nodes[0], *nodes]), random.randrange(4)
            kills_node, kills_member = random.random() < 0.5, random.random() < 0.5
            print(f"{node['id']} {node['role']} {kills_node=}, member {index} {kills_member=}")
            if kills_member:
                self.members[index].kill()
                self.members[index] = self.start_member(index)
            else:
                self.cluster.pause_processes(self.members[index].pid)
            if kills_node:
                self.cluster.kill_node(node)
                self.start_node(node)
            else:
                self.cluster.pause_processes(node["pid"])
            time.sleep(random.uniform(2, 6))
            self.cluster.resume_processes()
            time.sleep(2)

    def force_recovery(self, loses_writes: bool) -> None:
        primary, replica, stale_node = self.cluster.wait_for_nodes(1)
        if not loses_writes:
            self.is_writing = False
            time.sleep(2)
        saved_ids = set(self.acknowledged_ids[1])
        time.sleep(1)
        self.cluster.kill_node(stale_node)
        time.sleep(3)
        self.cluster.destroy_nodes(primary, replica)
        self.acknowledged_ids[1] = saved_ids
        self.start_node(stale_node)
        self.start_node(replica)
        wait_until(
            lambda: sum(node["role"] != "down" for node in self.cluster.get_nodes(1)) == 2,
            "2 running nodes",
        )
        self.cluster.run_launcher("force-recover", "--shard", 1, "--accept-data-loss")
        self.is_writing = True
        self.start_node(primary)
        self.cluster.wait_for_nodes(1)

    def restore_shard(self) -> None:
        nodes = self.cluster.wait_for_nodes(1)
        options, backup = ("--config", self.config_file), self.directory / "backup"
        saved_ids = set(self.acknowledged_ids[1])
        self.cluster.run_launcher(
            "backup", *options, "--node-id", nodes[1]["id"], "--output-dir", backup
        )
        time.sleep(2)
        signal_processes([node["pid"] for node in reversed(nodes)], signal.SIGTERM)
        wait_until(lambda: all(has_exited(node["pid"]) for node in nodes), "the nodes' exit", 120)
        self.acknowledged_ids[1] = saved_ids
        for node in nodes:
            shutil.rmtree(self.cluster.get_data_directory(node))
        self.cluster.run_launcher("restore", *options, "--shard", 1, "--backup-dir", backup)
        self.cluster.run_command("start")

    def add_shard(self) -> None:
        self.cluster.port_lock.close()  # A third shard needs that port.
        self.cluster.run_launcher("cluster", "add-shard")
        self.cluster.shard_count += 1
        nodes = self.cluster.wait_for_nodes(2)
        sql = "CREATE DATABASE bars; CREATE TABLE bars.markers (id INT PRIMARY KEY)"
        self.cluster.run_sql(nodes[0], sql)
        start_thread(self.write_rows, 2, nodes)
        for index in range(4):
            time.sleep(3)
            self.members[index].kill()
            self.members[index] = self.start_member(index)

    def check_deliveries(self, phase: str, groups: list[str]) -> list[str]:
        time.sleep(3)
        self.is_writing = False
        time.sleep(1)
        with suppress(CheckFailure):
            wait_until(lambda: not self.find_missing_ids(groups), "all rows", 40, 1)
        violations = [f"{phase}: {each}" for each in self.find_missing_ids(groups)]
        print(phase, sum(map(len, self.acknowledged_ids.values())), "rows", violations)
        self.is_writing = True
        return violations

    def check_records(self) -> list[str]:
        violations, delivered = [], set()
        last_ids: dict[tuple[str, str], int] = defaultdict(int)
        for group, outcome, shard, row_id, operation in self.read_records():
            if outcome not in ("handled", "dead", "failure"):
                violations.append(f"{group}: row {row_id} of shard {shard} is {outcome}")
            if operation == "c" and group != "java-events" and (group, row_id) not in delivered:
                if int(row_id) < last_ids[group, shard]:
                    violations.append(f"{group}: row {row_id} follows {last_ids[group, shard]}")
                last_ids[group, shard] = int(row_id)
            delivered.add((group, row_id))
        return violations


def check_groups(cluster: Cluster) -> str:
    nodes_by_shard = [cluster.wait_for_nodes(shard) for shard in range(2)]
    for group in GROUPS:
        cluster.request_with_retries(
            nodes_by_shard[0][0], "/v1/groups/set-tables", group=group, tables=["bars.markers"]
        )
    scenario = Scenario(cluster)
    scenario.is_writing = True
    for shard, nodes in enumerate(nodes_by_shard):
        start_thread(scenario.write_rows, shard, nodes)
    start_thread(scenario.stream_events, sum(nodes_by_shard, []))
    actions = {
        "faults": scenario.inject_faults,
        "lossless-fork": partial(scenario.force_recovery, False),
        "fork": partial(scenario.force_recovery, True),
        "restore": scenario.restore_shard,
        "add-shard": scenario.add_shard,
    }
    groups = [*GROUPS, "sse"]
    violations = scenario.check_deliveries("start", groups)
    for phase in filter(actions.get, sys.argv[1:]):
        actions[phase]()
        if phase in ("fork", "restore"):
            groups = GROUPS
            time.sleep(12)
            record_count = len(scenario.read_records())
            time.sleep(3)
            records = scenario.read_records()[record_count:]
            states = {(each[0], each[1], each[4]) for each in records if each[2] == "1"}
            print("shard 1 before the reset:", sorted(states))
            for group in GROUPS:
                cluster.run_launcher("groups", "reset", group, "--to", "snapshot", "--shard", 1)
        violations += scenario.check_deliveries(phase, groups)
    violations += scenario.check_records()
    if violations:
        for log_file in sorted(scenario.directory.glob("member-*.log")):
            print(log_file.name, log_file.read_text()[-1500:])
    assert_no_violations(violations)
    return "each group handled all acknowledged rows"


if "--member" in sys.argv:
    run_python_member(sys.argv[-1])
else:
    run_check(check_groups, shard_count=2)
