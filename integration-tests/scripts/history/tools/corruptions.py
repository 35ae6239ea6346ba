"""The changes to a record that `check_history.py --self-test` expects the checkers to report."""

from collections.abc import Callable
from typing import NamedTuple

DELAY_S = 1000  # Longer than any record.
FUTURE_TERM = 2**62
TXID_INDEX, CHECKSUM_INDEX = 3, 4


class Corruption(NamedTuple):
    promise: str
    record: dict
    changes: dict
    description: str | None = None  # Set for a check of TimelineChecker.


def list_history_corruptions(records: dict) -> list[Corruption]:
    def find_record(kind: str, predicate: Callable[[dict], bool]) -> dict:
        matches = [record for record in records[kind] if predicate(record)]
        return matches[len(matches) // 2]

    def is_old_head(row: list | None) -> bool:
        return bool(row) and row not in final["states"][row[1]]["heads"]

    def replace_value(row: list, index: int) -> list:
        return [*row[:index], -1, *row[index + 1:]]

    final = records["final"][0]
    end_token = final["token"]
    commit = find_record("outcome", lambda record: record["outcome"] == "committed")
    # Reads continue after the last write, and a read of the final state is valid at end_token.
    read = find_record(
        "read",
        lambda record: record["reads"][0]["table"] == "h.heads"
        and any(map(is_old_head, record["results"][0])),
    )
    wait = find_record("sql", lambda record: any(map(is_old_head, record["state"]["heads"])))
    event = find_record(
        "event", lambda record: record["stream"] == "java-gateway" and record["op"] == "u"
    )
    row = find_record("event", lambda record: record["op"] == "r")
    offset_commit = find_record("group_commit", lambda record: record["status"] == 200)
    corruptions = [
        Corruption("B1", commit, {"txid": 1}),
        Corruption("W3", commit, {"outcome": "aborted"}),
        Corruption("W11", commit, {"txid": 1, "outcome": "prepared"}),
        Corruption("B3/R1/R4/R6", read, {"token": end_token, "reply_token": end_token}),
        Corruption("E2/J1", event, {"stream": "other"}),
        Corruption("R10", wait, {"token": end_token}),
        Corruption("G1", offset_commit, {"offset": end_token + "f"}),
    ]
    for index in (TXID_INDEX, CHECKSUM_INDEX):
        corruptions += [
            Corruption("E3/B2", event, {"after": replace_value(event["after"], index)}),
            Corruption("S2", row, {"after": replace_value(row["after"], index)}),
        ]
    heads = [replace_value(head, CHECKSUM_INDEX) for head in read["results"][0]]
    corruptions.append(Corruption("B3/R1/R4/R6", read, {"results": [heads, *read["results"][1:]]}))
    return corruptions


def create_timeline_corruption(
    records: dict, promise: str, description: str, record: dict
) -> Corruption:
    """Return a corruption that fails the check of TimelineChecker that record has passed."""
    if description == "a commit without a quorum":
        commit_time = sum(record["active_interval"]) / 2
        changes = {"node": record["node"], "start_time": commit_time, "time": commit_time}
        return Corruption(promise, records["probe_write"][0], changes, description)
    changes_by_description = {
        "wrong result of a probe": {"actual": "other"},
        "a confirmed write is missing": {"id": -1},
        "error 1290, but committed": {"id": records["probe_write"][0]["id"]},
        "two primaries in one term": {"node": "other"},
        "a table needs an operator": {"comparison": {"undecided_tables": ["h.heads"]}},
        "status is not 503": {"health_status": 200},
        "status is not 200": {"health_status": 503},
        "a switchover restarted MySQL": {"mysql_pid": -1},
        "a failover after a short stall": {"term": FUTURE_TERM},
        "a failover without a fault": {"term": FUTURE_TERM},
        "a late step-down": {"role": "primary"},
        "a late election": {"term": FUTURE_TERM},
        "a write error without a fault": {"error": "OperationalError(1290, 'read-only')"},
        "a late event": {"time": record.get("time", 0) + DELAY_S},
        "a late heartbeat": {"time": record.get("time", 0) + DELAY_S},
        "no heartbeat after the last event": {"op": "ddl"},
        "a long quarantine": {"time": record.get("time", 0) + DELAY_S},
        "DDL without an event": {"statement": "ALTER TABLE missing FORCE"},
        "wrong key": {"key": {"id": -1}},
        "wrong derived value": {"has_derived_values": False},
        "wrong columns": {"has_extra": not record.get("has_extra")},
    }
    return Corruption(promise, record, changes_by_description[description], description)
