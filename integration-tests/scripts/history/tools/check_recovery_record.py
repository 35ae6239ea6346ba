"""Checks a record of run_recovery_faults.py for B1-B4, B8, W3, W11, E2, E3, D6, Q8 and U13.

Usage: check_recovery_record.py OUTPUT_DIRECTORY [--self-test]. With --self-test it corrupts the
record in memory, in one way at a time, and fails unless it reports each corruption.
"""

import copy
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

Records = dict[str, list[dict]]


def load_records(directory: Path) -> Records:
    """Return the records by kind, with one of the kind `clone` for each logged clone."""
    records = defaultdict(list)
    for line in (directory / "record.jsonl").read_text().splitlines():
        record = json.loads(line)
        records[record["kind"]].append(record)
    for log in directory.glob("logs/*.log"):
        for reason in re.findall(r": cloning s\S+: (.*)", log.read_text(errors="replace")):
            records["clone"].append({"node": log.stem, "reason": reason})
    return records


def check_writes(records: Records) -> Iterator[str]:
    unlogged_counts = Counter(record["outcome"] for record in records["unlogged_write"])
    if len(records["final"]) != 3:
        yield f"W5: {len(records['final'])} copies have a final state, expected 3"
    for final in records["final"]:
        node, ledger, counters = final["node"], dict(final["ledger"]), dict(final["counters"])
        for write in records["write"]:
            if write["outcome"] == ("aborted" if write["id"] in ledger else "committed"):
                yield f"B1, W3: the ledger of {node} contradicts {write}"
        if Counter(ledger.values()) != Counter(dict(final["accounts"])):
            yield f"W3: the accounts of {node} differ from its ledger: {final['accounts']}"
        surplus_count = counters[1] - unlogged_counts["committed"]
        if counters[1] != counters[2] or not 0 <= surplus_count <= unlogged_counts["unknown"]:
            yield f"B1, W3: {node} has the counters {counters} after {unlogged_counts}"
    for record in records["unknown_xid"]:
        if record["is_prepared"]:
            yield f"W11: the primary lacks a prepared transaction: {record}"
    for record in records["schema"]:
        if record["actual"] not in record["allowed"]:
            yield f"B1, W3: the tables differ from the confirmed DDL: {record}"


def check_events(records: Records) -> Iterator[str]:
    streams = defaultdict(list)
    for event in records["event"]:
        streams[event["consumer"]].append((event["token"], event["change"]))
    for final in records["final"]:
        node, stream = final["node"], streams[final["node"]]
        if any(first[0] >= second[0] for first, second in zip(stream, stream[1:])):
            yield f"E2: the tokens of {node} do not increase"
        if stream != streams[records["final"][0]["node"]]:
            yield f"E3: the events of {node} differ from those of {records['final'][0]['node']}"
        ledger_ids, versions = [], Counter()
        for token, (operation, table, row) in stream:
            if (operation, table) == ("c", "ledger"):
                ledger_ids.append(row["id"])
            elif (operation, table) == ("u", "accounts"):
                if row["version"] != versions[row["id"]] + 1:
                    yield f"B4: {row} at {token} follows version {versions[row['id']]} on {node}"
                versions[row["id"]] = row["version"]
        if sorted(ledger_ids) != sorted(dict(final["ledger"])):
            yield f"B2, B8, D6: the events of {node} differ from its ledger"


def find_violations(records: Records) -> Iterator[str]:
    yield from check_writes(records)
    yield from check_events(records)
    for read in records["read"]:
        [row] = read["reply"].get("rows", [None])
        if row is None or row["version"] < read["min_version"]:
            yield f"B3: stale or failed read: {read}"
    for record in records["check"]:
        if record["exit_status"] != 0:
            yield f"Q8: `check` exited with {record['exit_status']}"
    is_file_deleted = any(episode["name"] == "clone" for episode in records["episode"])
    for clone in records["clone"]:
        if not (is_file_deleted and re.search("tablespace|children.ibd", clone["reason"])):
            yield f"U13: intact data was cloned: {clone}"


def run_self_test(records: Records) -> list[str]:
    """Return a message for each corruption that gives no new violation."""
    corruptions: list[tuple[str, Callable[[dict], object]]] = [
        ("write", lambda record: record.update(outcome="aborted")),
        ("write", lambda record: record.update(id=-1)),
        ("final", lambda record: record["accounts"].pop()),
        ("final", lambda record: record.update(counters=[[1, -1], [2, -1]])),
        ("unknown_xid", lambda record: record.update(is_prepared=True)),
        ("schema", lambda record: record.update(actual={"c": [1, 1]})),
        ("event", lambda record: record.update(token="")),
        ("event", lambda record: record["change"][2].update(node=record["consumer"])),
        ("event", lambda record: record["change"][2].update(version=1)),
        ("read", lambda record: record.update(min_version=record["min_version"] + 1)),
        ("check", lambda record: record.update(exit_status=1)),
        ("clone", lambda record: record.update(reason="MySQL lacks transactions")),
    ]
    known_violations, failures = set(find_violations(records)), []
    for index, (kind, corrupt_record) in enumerate(corruptions):
        corrupted = defaultdict(list, {**records, kind: copy.deepcopy(records[kind])})
        for record in corrupted[kind]:
            corrupt_record(record)
        if records[kind] and set(find_violations(corrupted)) <= known_violations:
            failures.append(f"corruption {index} of the kind {kind} was not reported")
    return failures


def check_record(directory: Path) -> list[str]:
    records = load_records(directory)
    print({kind: len(entries) for kind, entries in records.items()})
    print(dict(Counter(f"{write['mode']} {write['outcome']}" for write in records["write"])))
    return list(find_violations(records))


if __name__ == "__main__":
    path = Path(sys.argv[1])
    errors = run_self_test(load_records(path)) if "--self-test" in sys.argv else check_record(path)
    sys.exit("\n".join(errors[:20]) or None)
