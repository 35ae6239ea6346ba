"""UpgradeConsumer.java for the Python client. It uses only the API of commit e2265c8d."""

import os
import sys
import threading

import tidemark


def print_line(text: str) -> None:
    os.write(sys.stdout.fileno(), f"{text}\n".encode())  # One write is atomic between threads.


def check_events(kind: str, events: list[tidemark.Event]) -> None:
    updates = [event for event in events if event.table == "bars.orders" and event.after]
    for event, row in zip(updates, client.read_rows(updates)):
        if not row or row["version"] < event.after["version"]:
            print_line(f"violation read {row} for event {event.after}")
    for event in events:
        if event.table == "bars.ledger" and event.after:
            print_line(f"{kind} {event.shard} {event.after['id']}")


sys.excepthook = threading.excepthook = lambda *details: print_line(f"violation {details}")
with tidemark.Client(sys.argv[1]) as client:
    member = client.join_group(
        sys.argv[2], ["bars.*"], lambda events: check_events("handled", events), start="earliest"
    )
    threading.Thread(target=member.run, daemon=True).start()
    for batch in client.subscribe(["bars.*"], start="earliest"):
        check_events("event", batch)
