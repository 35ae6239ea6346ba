"""The recorded MySQL and HTTP clients. Usage: clients.py ROLE CLIENT_JSON OUTPUT_DIRECTORY
SHARD

Each tenant has one writer and its own rows. A transaction locks the tenant's row in `heads`,
changes other rows, and records all rows of the tenant as MySQL shows them before the commit.
That record is the checker's oracle, so it does not depend on events.
"""

import itertools
import json
import os
import random
import sys
import threading
import time
from collections import deque
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path

import pymysql

import typed_columns
from lib.harness import HttpClient, start_thread

TENANT_COUNT = 6
KEY_COUNT = 14
KEYED_TABLES = ["heads", "items", "notes", "orders", "parcels", "tags", "uploads"]
TABLES = KEYED_TABLES + ["journal"]
COLUMNS = (
    f"tenant INT NOT NULL, ref INT, txid BIGINT NOT NULL, {typed_columns.DEFINITIONS},"
    " KEY (tenant), KEY (ref)"
)
SCHEMA = f"""CREATE DATABASE h; USE h;
CREATE TABLE bars.probes (id BIGINT PRIMARY KEY);
CREATE TABLE heads (id INT PRIMARY KEY, {COLUMNS});
CREATE TABLE orders (id INT PRIMARY KEY, {COLUMNS}, total INT AS (ref * 2) STORED);
CREATE TABLE items (id INT PRIMARY KEY, {COLUMNS}, total INT AS (tenant * 2) STORED,
  FOREIGN KEY (ref) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE notes (id INT PRIMARY KEY, {COLUMNS},
  FOREIGN KEY (ref) REFERENCES orders (id) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE parcels (id INT PRIMARY KEY, {COLUMNS},
  FOREIGN KEY (ref) REFERENCES items (id) ON DELETE CASCADE);
CREATE TABLE tags (id VARCHAR(20) PRIMARY KEY, {COLUMNS}, total INT AS (ref * 2) STORED);
CREATE TABLE uploads (id INT PRIMARY KEY, {COLUMNS}, padding MEDIUMTEXT);
CREATE TABLE journal (id INT, {COLUMNS});
INSERT INTO heads (id, tenant, ref, txid) VALUES
  {",".join(f"({tenant}, {tenant}, 0, 0)" for tenant in range(TENANT_COUNT))}"""
SQL_ERRORS = (pymysql.MySQLError, OSError, AttributeError)
record_lock = threading.Lock()
recent_tokens = deque(maxlen=3000)


def write_record(kind, **fields):
    line = json.dumps(
        {"kind": kind, "shard": shard, "time": time.time(), **fields}, separators=(",", ":")
    )
    with record_lock:
        output.write(line + "\n")


def is_writing():
    return not (output_directory / "stop-writes").exists()


def project_row(row):
    names = ("id", "tenant", "ref", "txid")
    return row and [*map(row.get, names), typed_columns.compute_checksum(row)]


def has_derived_values(table: str | None, row: dict) -> bool:
    """Return whether the columns outside the checksum have the values that the schema implies."""
    operand = row.get("tenant" if table == "items" else "ref")
    expected = {"extra": 7} if "extra" in row else {}
    if table in ("orders", "items", "tags"):
        expected["total"] = operand and operand * 2
    if table == "uploads":
        expected["padding"] = "x" * 30000
    return expected.items() <= row.items()


def choose_key(tenant, table=None):
    key = tenant * 100 + int(KEY_COUNT * random.random() ** 2)
    return tenant if table == "heads" else f"{random.choice('kK')}{key}" if table == "tags" else key


def choose_node():
    return random.choice(nodes if random.random() < 0.8 else all_nodes)


def request_json(node, path, body=None, timeout_s=4):
    with closing(HttpClient(node, config["api_key"], timeout_s)) as client:
        return client.request_json(path, body)


def connect_mysql(address, timeout_s=12):
    host, port = address.split(":")
    return pymysql.connect(
        host=host,
        port=int(port),
        database="h",
        autocommit=True,
        init_command="SET time_zone = '+00:00'",
        connect_timeout=2,
        read_timeout=timeout_s,
        ssl={"check_hostname": False},
        **config["mysql"],
    ).cursor()


def connect_primary():
    while True:
        for node in random.sample(nodes, 3):
            with suppress(*SQL_ERRORS, ValueError):
                if request_json(node, "/v1/status", timeout_s=0.3)[1].get("role") == "primary":
                    return node, connect_mysql(node["mysql_address"])
        time.sleep(0.05)


def close_cursor(cursor):
    with suppress(*SQL_ERRORS):
        cursor.connection.close()


def select_state(cursor, tenant):
    cursor.execute(
        " UNION ALL ".join(
            f"SELECT '{table}', id, tenant, ref, txid, {typed_columns.CHECKSUM_SQL}"
            f" FROM {table} WHERE tenant = {tenant}"
            for table in TABLES
        )
    )
    state = {table: [] for table in TABLES}
    for table, key, *values in cursor.fetchall():
        state[table].append([key if table == "tags" else int(key), *values])
    return state


def generate_statement(tenant, txid):
    table = random.choice(
        ["orders", "orders", "items", "items", "notes", "parcels", "tags", "journal"]
    )
    key, other_key, ref = (
        repr(choose_key(tenant, table)),
        repr(choose_key(tenant, table)),
        choose_key(tenant),
    )
    values = f"{tenant}, {ref}, {txid}, {', '.join(typed_columns.generate_literals())}"
    names = ", ".join(typed_columns.WRITABLE_NAMES)
    insert = f"INTO {table} (id, tenant, ref, txid, {names}) VALUES ({key}, {values})"
    assignments = f"txid = {txid}, {typed_columns.generate_assignments()}"
    value = random.random()
    if value < 0.004:
        return "REPLACE INTO uploads (id, tenant, ref, txid, padding) VALUES " + ",".join(
            f"({choose_key(tenant)}, {tenant}, {ref}, {txid}, REPEAT('x', 30000))" for _ in range(6)
        )
    if table == "journal":
        return random.choice(
            [
                f"INSERT {insert}",
                f"DELETE FROM journal WHERE ref = {ref}",
                f"UPDATE journal SET {assignments} WHERE ref = {ref} LIMIT 1",
            ]
        )
    if value < 0.55:
        return (
            f"INSERT {insert}, ({other_key}, {values})"
            f" ON DUPLICATE KEY UPDATE ref = {ref}, {assignments}"
        )
    if value < 0.78:
        return f"UPDATE {table} SET {assignments} WHERE " + random.choice(
            [f"ref = {ref}"] * 4 + [f"tenant = {tenant}"]
        )
    if value < 0.83:
        return f"REPLACE {insert}"
    if value < 0.88:
        return f"UPDATE {table} SET id = {other_key}, txid = {txid} WHERE id = {key}"
    if value < 0.885:
        return f"DELETE o, i FROM orders o JOIN items i ON i.ref = o.id WHERE o.id = {ref}"
    return f"DELETE FROM {table} WHERE id = {key}"


def resolve_prepared(cursor, tenant, decisions):
    cursor.execute("XA RECOVER")
    xids = [row[3].decode() if isinstance(row[3], bytes) else row[3] for row in cursor.fetchall()]
    for txid in [int(xid) for xid in xids if int(xid) // 10**8 == tenant + 1]:
        action = decisions.get(txid, "ROLLBACK")
        cursor.execute(f"XA {action} '{txid}'")
        write_record("outcome", txid=txid, outcome="committed" if action == "COMMIT" else "aborted")


def run_writer(tenant):
    cursor, decisions = None, {}
    for txid in itertools.count((tenant + 1) * 10**8 + 1):
        phase, is_xa = "open", random.random() < 0.2
        try:
            if cursor is None:
                node, cursor = connect_primary()
                cursor.execute(
                    "SET SESSION transaction_isolation = 'READ-COMMITTED',"
                    " innodb_lock_wait_timeout = 2"
                )
                resolve_prepared(cursor, tenant, decisions)
            is_last = not is_writing()
            is_xa &= not is_last
            cursor.execute(f"XA START '{txid}'" if is_xa else "BEGIN")
            cursor.execute(f"SELECT txid FROM heads WHERE id = {tenant} FOR UPDATE")
            parent = cursor.fetchone()[0]
            for _ in range(random.randint(1, 6)):
                is_undone = random.random() < 0.05
                if is_undone:
                    cursor.execute("SAVEPOINT s")
                with suppress(pymysql.IntegrityError):
                    cursor.execute(generate_statement(tenant, txid))
                if is_undone:
                    cursor.execute("ROLLBACK TO s")
            cursor.execute(f"UPDATE heads SET ref = ref + 1, txid = {txid} WHERE id = {tenant}")
            write_record(
                "transaction",
                tenant=tenant,
                txid=txid,
                parent=parent,
                is_xa=is_xa,
                node=node["id"],
                state=select_state(cursor, tenant),
            )
            outcome = "committed"
            if is_xa:
                cursor.execute(f"XA END '{txid}'")
            if is_xa and random.random() < 0.85:
                cursor.execute(f"XA PREPARE '{txid}'")
                phase = "prepared"
                decisions[txid] = "COMMIT" if random.random() < 0.8 else "ROLLBACK"
                outcome = "committed" if decisions[txid] == "COMMIT" else "aborted"
                write_record(
                    "outcome", txid=txid, outcome="prepared" if outcome == "committed" else outcome
                )
                time.sleep(random.choice([0, 0, 0.02, 0.5]))
                cursor.execute(f"XA {decisions[txid]} '{txid}'")
            else:
                phase = "commit"
                cursor.execute(f"XA COMMIT '{txid}' ONE PHASE" if is_xa else "COMMIT")
            write_record("outcome", txid=txid, outcome=outcome)
            phase = "done"
            if is_last:
                return
            if outcome == "committed" and random.random() < 0.02:
                cursor.execute("SELECT @@GLOBAL.gtid_executed")
                start_thread(
                    wait_and_select, {"shard": shard, "gtid": cursor.fetchone()[0]}, tenant, txid
                )
            time.sleep(random.random() * float(os.environ.get("WRITE_INTERVAL_S", "0.08")))
        except SQL_ERRORS as error:
            is_aborted = phase == "open" or (phase == "commit" and error.args[0] in (1290, 1213))
            if phase != "done":
                write_record(
                    "outcome",
                    txid=txid,
                    outcome="aborted" if is_aborted else "unknown",
                    phase=phase,
                    error=repr(error),
                )
            close_cursor(cursor)
            cursor = None
            time.sleep(0.03)


def run_ddl():
    while is_writing():
        time.sleep(random.random() * 5)
        table = random.choice(KEYED_TABLES)
        choices = [
            [f"ALTER TABLE {table} ADD COLUMN extra INT DEFAULT 7 FIRST"],
            [f"ALTER TABLE {table} DROP COLUMN extra"],
            [f"ALTER TABLE {table} ENGINE = InnoDB"],
            [f"ANALYZE TABLE {table}"],
            [f"CREATE INDEX by_txid ON {table} (txid)", f"DROP INDEX by_txid ON {table}"],
            ["RENAME TABLE tags TO renamed_tags, renamed_tags TO tags"],
            ["DROP TABLE IF EXISTS bars.copy", "CREATE TABLE bars.copy SELECT 1 AS id"],
        ]
        if os.environ.get("QUARANTINE") == "1":
            choices += [[f"OPTIMIZE TABLE {random.choice(['orders', 'items', 'tags'])}"]] * 3
        _, cursor = connect_primary()
        with suppress(*SQL_ERRORS):
            cursor.execute("SET SESSION lock_wait_timeout = 1")
            for statement in random.choice(choices):
                cursor.execute(statement)
                write_record("ddl", statement=statement)
        close_cursor(cursor)


def wait_and_select(request, tenant, txid=None):
    node = choose_node()
    status, reply = request_json(node, "/v1/wait", {**request, "timeout_ms": 2000})
    if status != 200:
        return write_record(
            "error", request="wait", node=node["id"], error=status and reply["error"]
        )
    cursor = None
    with suppress(*SQL_ERRORS):
        reply_time = time.time()
        cursor = connect_mysql(reply["mysql_address"], 3)
        write_record(
            "sql",
            token=request.get("token"),
            txid=txid,
            tenant=tenant,
            reply=reply,
            reply_time=reply_time,
            state=select_state(cursor, tenant),
        )
    close_cursor(cursor)


def read_stream(stream_id, node, start, max_line_count, tables=("*",)):
    """Record and yield the lines of one request."""
    path = f"/v1/events?shard={shard}&from={start}" + "".join(
        f"&table=h.{table}" for table in tables
    )
    with suppress(OSError, HTTPException), closing(
        HttpClient(node, config["api_key"], 4)
    ) as client:
        response = client.send_request(path)
        for line in itertools.islice(response, max_line_count):
            if response.status == 200 and not line.endswith(b"\n"):
                break
            event = json.loads(line)
            if "error" in event:
                write_record(
                    "error", request="events", node=node["id"], start=start, error=event["error"]
                )
                break
            transaction = event.get("transaction") or {}
            row = event.get("after") or event.get("before") or {}
            write_record(
                "event",
                stream=stream_id,
                node=node["id"],
                token=event["token"][:54],
                op=event["op"],
                table=event.get("source", {}).get("table"),
                before=project_row(event.get("before")),
                after=project_row(event.get("after")),
                has_cursor="cursor" in event,
                key=event.get("key"),
                ddl=event.get("ddl"),
                has_extra="extra" in row,
                has_derived_values=has_derived_values(event.get("source", {}).get("table"), row),
                order=transaction.get("total_order"),
                count=transaction.get("event_count"),
            )
            yield event
    time.sleep(0.05)


def run_stream(stream_id, fixed_node, tables=("*",)):
    token = (output_directory / f"start-{shard}").read_text()
    write_record("subscription", stream=stream_id, start=token, tables=tables)
    while True:
        for event in read_stream(
            stream_id,
            fixed_node or choose_node(),
            token,
            None if fixed_node else random.randint(1, 600),
            tables,
        ):
            token = event["token"]
            if fixed_node:
                row = event.get("after") or event.get("before") or {}
                recent_tokens.append((token, row.get("tenant")))


def run_snapshots():
    for number in itertools.count():
        stream_id, token, live_count = f"snapshot-{shard}-{number}", "snapshot", 0
        write_record("subscription", stream=stream_id, start=token, tables=["*"])
        deadline = time.monotonic() + 15
        while live_count < 30 and time.monotonic() < deadline:
            for event in read_stream(stream_id, choose_node(), token, random.randint(20, 400)):
                token = event["token"]
                live_count += "cursor" not in event
                if live_count >= 30:
                    break
        time.sleep(0.5)


def run_reader():
    clients = {node["id"]: HttpClient(node, config["api_key"], 2) for node in all_nodes}
    reply_token = None
    while True:
        time.sleep(0.008)
        if not recent_tokens:
            continue
        token, tenant = recent_tokens[-1 if random.random() < 0.9 else 0]
        token = reply_token if reply_token and random.random() < 0.3 else token
        tenant = random.randrange(TENANT_COUNT) if tenant is None else tenant
        if random.random() < 0.01:
            wait_and_select({"token": token}, tenant)
            continue
        reads = []
        for table in random.sample(KEYED_TABLES, random.choice([1, 1, 2, 3, 7])):
            selection = random.choice(
                [
                    {"where": {"tenant": tenant}},
                    {
                        "keys": [
                            {"id": choose_key(tenant, table)} for _ in range(random.randint(1, 4))
                        ]
                    },
                    {
                        "where": (
                            {"tenant": tenant} if table == "heads" else {"ref": choose_key(tenant)}
                        )
                    },
                ]
            )
            reads.append({"table": f"h.{table}", **selection})
        node = choose_node()
        status, reply = clients[node["id"]].request_json(
            "/v1/read",
            {"token": token, "reads": reads, "timeout_ms": random.choice([0, 100, 100, 1000])},
        )
        if status == 200:
            reply_token = reply["token"]
            write_record(
                "read",
                client="http",
                node=reply["node"],
                token=token,
                reply_token=reply_token,
                tenant=tenant,
                reads=reads,
                results=[list(map(project_row, result["rows"])) for result in reply["results"]],
            )
        else:
            write_record(
                "error",
                request="read",
                node=node["id"],
                token=token,
                reads=reads,
                error=status and reply["error"],
            )


def run_group_member(member):
    """Commit recent tokens, and sometimes outlive the session, to test epochs and offsets."""
    while True:
        time.sleep(random.choice([0.2] * 30 + [4]))
        start_time = time.time()
        body = {"group": f"http-{shard}", "member": member}
        status, reply = request_json(
            choose_node(), "/v1/groups/heartbeat", {**body, "tables": [], "from": "earliest"}
        )
        if status != 200:
            write_record("error", request="heartbeat", error=status and reply["error"])
            continue
        for group in reply["groups"]:
            if group["shard"] == shard:
                write_record("group_status", start_time=start_time, status=group)
                if group["owner"] == member and recent_tokens:
                    time.sleep(random.choice([0] * 30 + [4]))
                    start_time, offset = time.time(), max(
                        recent_tokens[-1][0], group["offset"] or ""
                    )
                    status, result = request_json(
                        choose_node(),
                        "/v1/groups/commit",
                        {**body, "shard": shard, "epoch": group["epoch"], "offset": offset},
                    )
                    write_record(
                        "group_commit",
                        start_time=start_time,
                        epoch=group["epoch"],
                        offset=offset,
                        status=status,
                    )


if __name__ == "__main__":
    role, config, output_directory = (
        sys.argv[1],
        json.loads(Path(sys.argv[2]).read_text()),
        Path(sys.argv[3]),
    )
    shard = int(sys.argv[4])
    nodes = config["shards"][shard]["nodes"]
    all_nodes = [node for entry in config["shards"] for node in entry["nodes"]]
    output = open(output_directory / f"{role}-{shard}.jsonl", "w", buffering=1)
    if role == "writers":
        start_thread(run_ddl)
        threads = [start_thread(run_writer, tenant) for tenant in range(TENANT_COUNT)]
    else:
        threads = [start_thread(run_stream, f"http-{node['id']}", node) for node in nodes]
        start_thread(run_stream, f"http-moving-{shard}", None, ["items", "parcels", "tags"])
        start_thread(run_snapshots)
        for number in range(5):
            start_thread(run_reader)
        for number in range(2):
            start_thread(run_group_member, f"m-{number}")
    for thread in threads:
        thread.join()
