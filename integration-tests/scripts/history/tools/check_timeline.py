"""Checks roles, time bounds, probes and schema changes in one shard's record.

Time bounds are checked only in a record of `run_load.py --single-faults`. The evidence of a check
starts with the record that it judges, which corruptions.py changes for the self-test.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

TOLERANCE_S = 0.5  # Polling intervals and scheduling delays.
MAX_EVENT_DELAY_S = 5
MAX_QUARANTINE_S = 30
HEARTBEAT_INTERVAL_S = 1
MYSQL_STALL_TIMEOUT_S = 1.5
RECOVERY_TIME_S = 3  # A fault that starts this soon after another one overlaps it.
OBSERVATION_TIME_S = 1.5  # Statuses show a fault's effects for this long after its end.
# Multiples of the election timeout:
SHORT_STALL_FACTOR = 0.7
STEP_DOWN_FACTOR = 1.25


class TimelineChecker:
    def __init__(self, checker: Any) -> None:
        """checker is the ShardChecker that has checked the events, and collects violations."""
        self.checker, self.records = checker, checker.records
        self.settings, self.faults = self.records["settings"][0], self.records["fault_end"]
        self.statuses = defaultdict(list)
        for record in self.records["status"]:
            self.statuses[record["node"]].append(record)
        self.passed_evidence: dict[tuple[str, str], list[tuple]] = defaultdict(list)

    def expect(self, condition: bool, promise: str, description: str, *evidence: Any) -> None:
        self.checker.counts[f"checks of {promise}"] += 1
        if self.checker.expect(condition, promise, description, *evidence):
            self.passed_evidence[promise, description].append(evidence)

    def check_all(self) -> None:
        self.check_probes()
        self.check_roles()
        self.check_schema_changes()
        for fault, initial_status in self.list_single_faults():
            self.check_fault(fault, initial_status)
            if self.settings["has_time_bounds"] and fault["active_interval"]:
                self.check_fault_time_bounds(fault, initial_status)
        if self.settings["has_time_bounds"] and not self.faults:
            self.check_shard_without_faults()
            self.check_stream_delays()
            self.check_quarantine_durations()

    def list_statuses(self, node_id: str, start_time: float, end_time: float) -> list[dict]:
        """Return the statuses with a term that were requested and received in the interval."""
        return [
            record["status"]
            for record in self.statuses[node_id]
            if start_time <= record["start_time"]
            and record["time"] <= end_time
            and record["status"].get("term") is not None
        ]

    def list_health_responses(self) -> Iterator[tuple[dict, bool]]:
        """Yield each health response between equal statuses, and whether the node had the role."""
        for records in self.statuses.values():
            for record, next_record in pairwise(records):
                if record["health_status"] and all(
                    record["status"].get(name) == next_record["status"].get(name)
                    for name in ("role", "term", "detail")
                ):
                    yield record, record["status"]["role"] == record["health_role"]

    def list_single_faults(self) -> Iterator[tuple[dict, dict]]:
        """Yield each fault of a healthy shard that overlaps no other, and its node's status."""
        for fault in self.faults:
            start_time = fault["start_time"]
            has_overlap = any(
                other is not fault
                and other["start_time"] < fault["time"] + OBSERVATION_TIME_S
                and other["time"] > start_time - RECOVERY_TIME_S
                for other in self.faults
            )
            statuses = self.list_statuses(fault["node"], start_time - 1, start_time)
            if fault["is_healthy"] and not has_overlap and statuses:
                yield fault, statuses[-1]

    def check_probes(self) -> None:
        for probe in self.records["probe"]:
            is_expected = probe["actual"] == probe["expected"]
            self.expect(is_expected, probe["promise"], "wrong result of a probe", probe)
        for final in self.records["final"]:
            row_ids = set(final["probe_ids"])
            for write in self.records["probe_write"]:
                self.expect(write["id"] in row_ids, "W2", "a confirmed write is missing", write)
            for write in self.records["refused_write"]:
                self.expect(write["id"] not in row_ids, "W3", "error 1290, but committed", write)

    def check_roles(self) -> None:
        primary_ids = {}
        for record in self.records["status"]:
            status, node_id = record["status"], record["node"]
            if status["role"] != "primary":
                continue
            # `term` and `role` are not read atomically, but `detail` names the role's own term.
            if status["detail"].startswith("leader of term"):
                first_id = primary_ids.setdefault(status["detail"], node_id)
                self.expect(first_id == node_id, "W2", "two primaries in one term", record)
            tables = (status.get("comparison") or {}).get("undecided_tables")
            self.expect(not tables, "Q1", "a table needs an operator", status)
        for record, has_role in self.list_health_responses():
            if not has_role:
                self.expect(record["health_status"] == 503, "H10", "status is not 503", record)

    def check_fault(self, fault: dict, initial_status: dict) -> None:
        node_id, end_time = fault["node"], fault["time"]
        if fault["fault"] == "switchover":
            for status in self.list_statuses(node_id, end_time, end_time + OBSERVATION_TIME_S)[-1:]:
                has_same_pid = status.get("mysql_pid") == initial_status["mysql_pid"]
                self.expect(has_same_pid, "W9", "a switchover restarted MySQL", status, fault)
        if fault["fault"] == "isolate" and initial_status["role"] == "primary":
            block_time, unblock_time = fault["active_interval"]
            writes = [
                write
                for write in self.records["probe_write"]
                if write["node"] == node_id
                and block_time < write["start_time"] <= write["time"] < unblock_time
            ]
            self.expect(not writes, "W1", "a commit without a quorum", fault, writes)

    def check_fault_time_bounds(self, fault: dict, initial_status: dict) -> None:
        name, node_id, end_time = fault["fault"], fault["node"], fault["time"]
        active_start_time, active_end_time = fault["active_interval"]
        timeout_s, initial_term = self.settings["election_timeout_s"], initial_status["term"]

        def find_status_after(observed_id: str, bound_s: float) -> dict | None:
            deadline = active_start_time + bound_s + TOLERANCE_S
            return next(iter(self.list_statuses(observed_id, deadline, active_end_time)), None)

        is_stall = name.startswith(("pause", "cut", "isolate"))
        if is_stall and end_time - fault["start_time"] < SHORT_STALL_FACTOR * timeout_s:
            for status in self.list_statuses(node_id, end_time, end_time + OBSERVATION_TIME_S)[-1:]:
                has_same_term = status["term"] == initial_term
                self.expect(has_same_term, "W6", "a failover after a short stall", status, fault)
        if initial_status["role"] != "primary":
            return
        step_down_bounds = {
            "isolate": ("W6", STEP_DOWN_FACTOR * timeout_s),
            "pause_mysql": ("W7", MYSQL_STALL_TIMEOUT_S),
        }
        if name in step_down_bounds:
            promise, bound_s = step_down_bounds[name]
            if status := find_status_after(node_id, bound_s):
                self.expect(status["role"] != "primary", promise, "a late step-down", status, fault)
        if name in ("isolate", "pause", "pause_node"):
            statuses = [
                find_status_after(peer_id, STEP_DOWN_FACTOR * timeout_s)
                for peer_id in self.statuses
                if peer_id != node_id
            ]
            if all(statuses):
                has_new_term = any(status["term"] > initial_term for status in statuses)
                self.expect(has_new_term, "W6", "a late election", initial_status, fault)

    def check_shard_without_faults(self) -> None:
        statuses = [record["status"] for record in self.records["status"]]
        statuses = [status for status in statuses if status.get("term") is not None]
        terms = sorted({status["term"] for status in statuses})
        self.expect(len(terms) == 1, "W6", "a failover without a fault", statuses[-1], terms)
        for record, has_role in self.list_health_responses():
            if has_role:
                self.expect(record["health_status"] == 200, "H10", "status is not 200", record)
        for record in self.records["outcome"]:
            # 1205 and 1213 are lock conflicts, which the DDL and the repairs cause.
            is_expected = "error" not in record or re.search(r"\((1205|1213),", record["error"])
            self.expect(bool(is_expected), "W13", "a write error without a fault", record)

    def check_stream_delays(self) -> None:
        commit_times = {record["txid"]: record["time"] for record in self.records["outcome"]}
        for stream_id in ["java-direct", *(f"http-{node_id}" for node_id in self.statuses)]:
            lines = self.checker.streams[stream_id]
            # A consumer has 10 s to catch up after its start, and after the start of a pause.
            backlog_times = [line["time"] for line in lines[:1]] + [
                record["time"]
                for record in self.records["consumer_fault"]
                if record["node"] == stream_id
            ]
            for previous_line, line in pairwise(lines):
                if any(0 <= line["time"] - start_time < 10 for start_time in backlog_times):
                    continue
                if line["table"] == "heads" and line["op"] == "u":
                    delay_s = line["time"] - commit_times[line["after"][3]]
                    self.expect(delay_s < MAX_EVENT_DELAY_S, "W4/B6", "a late event", line, delay_s)
                if stream_id != "java-direct":
                    gap_s = line["time"] - previous_line["time"]
                    is_in_time = gap_s < HEARTBEAT_INTERVAL_S + TOLERANCE_S
                    self.expect(is_in_time, "H3", "a late heartbeat", line, gap_s)
            if stream_id != "java-direct" and lines:
                has_heartbeat = lines[-1]["op"] == "heartbeat"
                self.expect(has_heartbeat, "H3", "no heartbeat after the last event", lines[-1])

    def check_quarantine_durations(self) -> None:
        for records in self.statuses.values():
            start_time, release_count = None, None
            for record in records:
                status = record["status"]
                if status["role"] == "down":
                    continue
                if not status["quarantined_tables"]:
                    start_time = None
                elif start_time is None or status["quarantine_release_count"] != release_count:
                    start_time, release_count = record["time"], status["quarantine_release_count"]
                else:
                    duration_s = record["time"] - start_time
                    self.expect(duration_s < MAX_QUARANTINE_S, "Q1", "a long quarantine", record)

    def check_schema_changes(self) -> None:
        has_extra, expected_by_token, statements = defaultdict(bool), {}, []
        for _, event in self.checker.log:
            if event["op"] == "ddl":
                statement = self.checker.statements.get(event["token"][22:46], "")
                statements.append(statement)
                if "COLUMN extra" in statement:
                    has_extra[event["table"]] = "ADD" in statement
            expected_by_token[event["token"][22:46]] = has_extra[event["table"]]
        remaining = iter(statements)
        for record in self.records["ddl"]:
            if record["statement"].startswith(("ALTER", "CREATE INDEX", "DROP INDEX", "RENAME")):
                self.expect(record["statement"] in remaining, "D7", "DDL without an event", record)
        for event in self.records["event"]:
            if "key" in event and event["op"] in ("c", "u", "d", "r"):
                row_id = (event["after"] or event["before"])[0]
                expected_key = None if event["table"] == "journal" else {"id": row_id}
                self.expect(event["key"] == expected_key, "D4", "wrong key", event)
                self.expect(event["has_derived_values"], "D3/D10", "wrong derived value", event)
                if event["op"] != "r":
                    expected = expected_by_token[event["token"][22:46]]
                    self.expect(event["has_extra"] == expected, "D8", "wrong columns", event)
