"""Checks a record of run_load.py. Usage: check_history.py OUTPUT_DIRECTORY [--self-test]

--self-test corrupts the record in memory, in one way at a time, and fails unless each
corruption is reported. A row is [id, tenant, ref, txid, checksum of the typed columns].
README.md lists the promises that are covered.
"""

import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from pathlib import Path

from check_timeline import TimelineChecker
from corruptions import Corruption, create_timeline_corruption, list_history_corruptions

RETRYABLE_CODES = {"OVERLOADED", "NOT_VISIBLE_YET", "UNAVAILABLE"}
PARENT_TABLES = {"items": "orders", "notes": "orders", "parcels": "items"}


def parse_token(token):
    return int(token[22:38], 16), int(token[38:46], 16)


def normalize_state(state):
    return {table: sorted(map(tuple, rows), key=repr) for table, rows in state.items() if rows}


def fold_key(key):
    return key.lower() if isinstance(key, str) else key


def get_content(event):
    return event["token"], event["op"], event["table"] or None, event["before"], event["after"]


def evaluate_read(state, read):
    rows = state[read["table"][2:]]
    if "keys" in read:
        return [
            next((row for row in rows if fold_key(row[0]) == fold_key(key["id"])), None)
            for key in read["keys"]
        ]
    [(column, value)] = read["where"].items()
    return sorted(
        (row for row in rows if row[1 if column == "tenant" else 2] == value),
        key=lambda row: fold_key(row[0]),
    )


def apply_event(copy, event):
    """Apply an event to copy[tenant][table]; return whether `before` matched."""
    before, after, table = event["before"], event["after"], event["table"]
    if event["op"] == "cascade":
        rows = copy[before[2] // 100][table]
        rows[:] = [
            row if row[2] != before[2] else [*row[:2], after[2], *row[3:]]
            for row in rows
            if after or row[2] != before[2]
        ]
        return True
    rows = copy[(after or before)[1]][table]
    if table == "journal":
        old_row = before if before in rows else None
    else:
        old_row = next((row for row in rows if row[0] == (after or before)[0]), None)
    if old_row:
        rows.remove(old_row)
    if after:
        rows.append(after)
    return old_row == before


class ShardChecker:
    def __init__(self, records):
        self.records, self.violations, self.counts = records, [], Counter()

    def expect(self, condition, promise, description, *evidence):
        if not condition:
            self.violations.append((promise, description, evidence))
        return condition

    def check_all(self):
        if self.expect(len(self.records["final"]) == 3, "W5", "the record lacks a final state"):
            for check in (
                self.check_writes,
                self.check_events,
                self.check_replay,
                self.check_streams,
                self.check_reads,
                self.check_waits,
                self.check_groups,
                self.check_token_order,
                self.check_error_codes,
                TimelineChecker(self).check_all,
            ):
                check()
        for record in self.records["error"]:
            self.counts["refusals"] += 1
            self.expect(
                not record["error"] or record["error"]["retryable"],
                "B3/B5",
                "non-retryable error",
                record,
            )
        return self

    def check_writes(self):
        self.transactions = {record["txid"]: record for record in self.records["transaction"]}
        final = min(self.records["final"], key=lambda record: record["status"]["role"] != "primary")
        self.end_position, self.chains = parse_token(final["token"])[0], []
        for tenant, state in enumerate(final["states"]):
            chain, txid = [], state["heads"][0][3]
            for copy in self.records["final"]:
                self.expect(
                    normalize_state(copy["states"][tenant])
                    == normalize_state(self.transactions[txid]["state"]),
                    "B1/D11",
                    "a final copy differs from the last commit",
                    copy["node"],
                    tenant,
                )
            while txid:
                chain.append(txid)
                txid = self.transactions[txid]["parent"]
            self.chains.append(chain[::-1])
        self.committed = {txid for chain in self.chains for txid in chain}
        for record in self.records["outcome"]:
            outcome = record["outcome"]
            self.counts[f"{outcome} transactions"] += 1
            if outcome != "unknown":
                self.expect(
                    (record["txid"] in self.committed) == (outcome != "aborted"),
                    {"committed": "B1", "prepared": "W11", "aborted": "W3"}[outcome],
                    "the final state contradicts an outcome",
                    record,
                )

    def check_events(self):
        events, self.streams = {}, defaultdict(list)
        self.statements, self.initial_heads = {}, {}
        for event in self.records["event"]:
            if event.get("ddl"):
                self.statements[event["token"][22:46]] = event["ddl"]
            self.streams[event["stream"]].append(event)
            if event["op"] not in ("heartbeat", "r"):
                self.counts["events"] += 1
                index = parse_token(event["token"])
                first = events.setdefault(index, event)
                self.expect(
                    get_content(first) == get_content(event),
                    "E3/B2",
                    "one token has two events",
                    first,
                    event,
                )
                self.expect(
                    event.get("order") in (None, index[1] + 1), "E7", "wrong total_order", event
                )
        self.log = sorted(events.items())
        self.positions, self.txids, self.position_by_txid = (
            [[0] for _ in self.chains],
            [[0] for _ in self.chains],
            {},
        )
        for (position, _), event in self.log:
            if event["table"] == "heads" and event["op"] == "u":
                _, tenant, _, txid, _ = event["after"]
                self.initial_heads.setdefault(tenant, [tenant, tenant, 0, 0, event["before"][4]])
                if self.expect(
                    txid in self.committed, "B2/B8", "an event of a lost transaction", event
                ):
                    self.positions[tenant].append(position)
                    self.txids[tenant].append(txid)
                    self.position_by_txid[txid] = position
        for tenant, chain in enumerate(self.chains):
            self.expect(
                self.txids[tenant][1:] == chain,
                "B4/E2",
                "events differ from the commit order",
                tenant,
            )

    def get_states(self, tenant, first_position, last_position):
        """Yield the states of tenant from first_position to last_position."""
        positions = self.positions[tenant]
        for index in range(
            bisect_right(positions, first_position) - 1, bisect_right(positions, last_position)
        ):
            txid = self.txids[tenant][index]
            yield (
                self.transactions[txid]["state"]
                if txid
                else defaultdict(list, heads=[self.initial_heads[tenant]])
            )

    def get_state(self, tenant, position):
        return next(self.get_states(tenant, position, position))

    def check_replay(self):
        """Each transaction's events must transform the previous recorded state into its own."""
        by_position = defaultdict(list)
        for (position, _), event in self.log:
            by_position[position].append(event)
        for txid, position in self.position_by_txid.items():
            transaction, events = self.transactions[txid], by_position[position]
            tenant = transaction["tenant"]
            copy = defaultdict(lambda: defaultdict(list))
            copy[tenant].update(
                {table: list(rows) for table, rows in self.get_state(tenant, position - 1).items()}
            )
            undetermined = {
                event["table"]
                for event in events
                if event["op"] == "cascade" and not event["before"]
            }
            for event in events:
                self.expect(
                    event.get("count") in (None, len(events)), "E7", "wrong event_count", event
                )
                if event["table"] not in undetermined:
                    self.expect(apply_event(copy, event), "D5", "wrong `before`", event)
            actual, expected = normalize_state(copy[tenant]), normalize_state(transaction["state"])
            for table in (actual.keys() | expected.keys()) - undetermined:
                self.expect(
                    actual.get(table) == expected.get(table),
                    "D5/D6/D9",
                    "events do not give the committed state",
                    position,
                    table,
                    actual.get(table),
                    expected.get(table),
                )

    def check_streams(self):
        for subscription in self.records["subscription"]:
            lines = self.streams[subscription["stream"]]
            if subscription["start"] == "snapshot":
                self.check_snapshot(lines)
                continue
            expected = [
                index
                for index, event in self.log
                if subscription["tables"] == ["*"]
                or not event["table"]
                or event["table"] in subscription["tables"]
            ]
            count = 0
            for line in lines:
                index = parse_token(line["token"])
                if line["op"] == "heartbeat":
                    self.expect(
                        count == len(expected) or index < expected[count],
                        "E3",
                        "a heartbeat skips an event",
                        line,
                    )
                else:
                    self.expect(
                        expected[count:count + 1] == [index],
                        "E2/J1",
                        "gap or duplicate",
                        expected[count:count + 1],
                        index,
                        line,
                    )
                    count = bisect_right(expected, index)
            self.expect(
                count == len(expected),
                "E2/J1",
                "a stream did not reach the end",
                subscription,
                count,
                len(expected),
            )

    def check_snapshot(self, lines):
        copy, stale_tables = defaultdict(lambda: defaultdict(list)), set()
        last_position, comparison_count, is_live = 0, 0, False
        for line in lines:
            position, table = parse_token(line["token"])[0], line["table"]
            self.expect(
                position >= last_position, "S2", "a snapshot's token decreases", last_position, line
            )
            if position > last_position or line["op"] == "r":
                # After an undetermined cascade, a consumer reads the keys that it holds.
                for stale_table in stale_tables:
                    for tenant, tables in copy.items():
                        keys = {row[0] for row in tables[stale_table]}
                        tables[stale_table] = [
                            row
                            for row in self.get_state(tenant, last_position)[stale_table]
                            if row[0] in keys
                        ]
                stale_tables.clear()
                if is_live and comparison_count < 2:
                    comparison_count += 1
                    self.counts["complete snapshots"] += comparison_count == 1
                    for tenant in range(len(self.chains)):
                        actual, expected = normalize_state(copy[tenant]), normalize_state(
                            self.get_state(tenant, last_position)
                        )
                        for name in actual.keys() | expected.keys():
                            self.expect(
                                actual.get(name) == expected.get(name),
                                "S1/S4/S6",
                                "a snapshot differs from the shard",
                                line["stream"],
                                last_position,
                                name,
                                actual.get(name),
                                expected.get(name),
                            )
            is_live |= not line["has_cursor"]
            if line["op"] == "r":
                self.counts["snapshot rows"] += 1
                matches = [
                    line["after"] in state[table]
                    for state in self.get_states(line["after"][1], last_position, position)
                ]
                if self.expect(
                    any(matches),
                    "S2",
                    "a snapshot row matches no state up to its token",
                    position,
                    line,
                ):
                    self.expect(
                        matches[-1], "B4", "a snapshot row is older than its token", position, line
                    )
            else:
                last_position = position
            if line["op"] == "cascade" and not line["before"]:
                stale_tables.add(table)
            elif line["op"] not in ("heartbeat", "ddl"):
                apply_event(copy, line)

    def check_reads(self):
        for record in self.records["read"]:
            self.counts[f"{record['client']} reads"] += 1
            position = parse_token(record["token"])[0]
            upper_bound = (
                parse_token(record["reply_token"])[0]
                if record["reply_token"]
                else self.end_position
            )

            def has_match(first_position, last_position):
                return any(
                    all(
                        evaluate_read(state, read) == rows
                        for read, rows in zip(record["reads"], record["results"])
                    )
                    for state in self.get_states(record["tenant"], first_position, last_position)
                )

            if not has_match(position, upper_bound):
                if self.expect(
                    has_match(position, self.end_position),
                    "B3/R1/R4/R6",
                    "a read matches no state at or after its token",
                    position,
                    upper_bound,
                    record,
                ):
                    self.expect(
                        False,
                        "R2",
                        "a read is newer than its response's token",
                        position,
                        upper_bound,
                        record,
                    )

    def check_waits(self):
        for record in self.records["sql"]:
            self.counts["waits"] += 1
            position = parse_token(record["reply"]["token"])[0]
            requested = (
                parse_token(record["token"])[0]
                if record["token"]
                else self.position_by_txid.get(record["txid"], 0)
            )
            actual = normalize_state(record["state"])
            self.expect(
                position >= requested
                and any(
                    normalize_state(state) == actual
                    for state in self.get_states(record["tenant"], position, self.end_position)
                ),
                "R10",
                "SQL after a wait matches no state at or after the token",
                position,
                record,
            )

    def check_token_order(self) -> None:
        for record in self.records["read"]:
            if record["reply_token"]:
                self.expect(
                    parse_token(record["reply_token"]) >= parse_token(record["token"]),
                    "R2",
                    "a response's token precedes the request's",
                    record,
                )
        for lines in self.streams.values():
            tokens = [
                line["token"] for line in lines if line["op"] != "r" and not line.get("has_cursor")
            ]
            self.expect(tokens == sorted(tokens), "E2", "a stream's tokens decrease", lines[:1])

    def check_error_codes(self) -> None:
        for record in self.records["error"]:
            error = record["error"]
            if error and "code" in error:
                self.expect(
                    error["retryable"] == (error["code"] in RETRYABLE_CODES),
                    "H2",
                    "`retryable` contradicts the error code",
                    record,
                )

    def check_groups(self):
        first_times, last_indexes = {}, {}
        for event in self.records["handled"]:
            self.counts["group events"] += 1
            index = parse_token(event["token"])
            first_times[index] = min(event["time"], first_times.get(index, event["time"]))
        for index, event in self.log:
            if (
                event["table"] in ("orders", "tags")
                and event["op"] in ("c", "u", "d")
                and self.expect(
                    index in first_times, "G1/G2", "the group never handled an event", event
                )
            ):
                key = event["table"], fold_key((event["after"] or event["before"])[0])
                self.expect(
                    first_times[last_indexes.get(key, index)] <= first_times[index],
                    "G3",
                    "one key's events out of order",
                    event,
                )
                last_indexes[key] = index
        owners, commits = {}, [
            record for record in self.records["group_commit"] if record["status"] == 200
        ]
        self.counts["offset commits"] += len(commits)
        for record in self.records["group_status"]:
            status = record["status"]
            if status["owner"]:
                self.expect(
                    owners.setdefault(status["epoch"], status["owner"]) == status["owner"],
                    "G1",
                    "one epoch has two owners",
                    record,
                )
            for commit in commits:
                if commit["time"] < record["start_time"]:
                    self.expect(
                        status["offset"] >= commit["offset"],
                        "G1",
                        "a committed offset was lost",
                        commit,
                        record,
                    )
                elif record["time"] < commit["start_time"]:
                    self.expect(
                        commit["epoch"] >= status["epoch"],
                        "G10",
                        "a commit of an old epoch succeeded",
                        commit,
                        record,
                    )


def count_violations(violations: list[tuple], corruption: Corruption) -> int:
    return sum(
        promise == corruption.promise and corruption.description in (None, description)
        for promise, description, _ in violations
    )


def run_self_test(records: dict, corruptions: list[Corruption]) -> None:
    """Apply each of corruptions, and one for each check of TimelineChecker that records pass."""
    checker = ShardChecker(records).check_all()
    baseline = list(checker.violations)
    timeline_checker = TimelineChecker(checker)
    timeline_checker.check_all()
    timeline_corruptions = [
        create_timeline_corruption(records, *check, instances[len(instances) // 2][0])
        for check, instances in sorted(timeline_checker.passed_evidence.items())
    ]
    for corruption in corruptions + timeline_corruptions:
        promise, record, changes, description = corruption
        original = dict(record)
        record.update(changes)
        if description:
            checker.violations = violations = []
            TimelineChecker(checker).check_all()
        else:
            violations = ShardChecker(records).check_all().violations
        record.clear()
        record.update(original)
        summary = f"corrupted {list(changes)} ({description or record['kind']})"
        if count_violations(violations, corruption) <= count_violations(baseline, corruption):
            sys.exit(f"FAIL: {summary}: no violation of {promise}")
        print(f"{summary}: {promise} reported")


def load_records(output_directory):
    shards = defaultdict(lambda: defaultdict(list))
    for path in sorted(Path(output_directory).glob("*.jsonl"), reverse=True):
        for line in path.open():
            if line.endswith("\n"):
                record = json.loads(line)
                shards[record["shard"]][record["kind"]].append(record)
    return shards


def main():
    shards, counts, violations = load_records(sys.argv[1]), Counter(), defaultdict(list)
    if "--self-test" in sys.argv:
        for shard, records in sorted(shards.items()):
            print(f"shard {shard}:")
            run_self_test(records, list_history_corruptions(records) if shard == 0 else [])
        return
    for records in shards.values():
        checker = ShardChecker(records).check_all()
        counts.update(checker.counts, faults=len(records["fault"]), ddl=len(records["ddl"]))
        for promise, description, evidence in checker.violations:
            violations[promise, description].append(evidence)
    print(json.dumps(counts, sort_keys=True))
    for (promise, description), instances in violations.items():
        print(f"{promise}: {description} ({len(instances)} times)")
        for evidence in instances[:3]:
            print("   ", json.dumps(evidence)[:1500])
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
