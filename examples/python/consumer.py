"""Prints each changed order as read back. Usage: python3 consumer.py CLIENT_JSON"""

import sys

import tidemark


def print_orders(events: list[tidemark.Event]) -> None:
    keys = [event.key for event in events if event.key]
    for key, order in zip(keys, client.read_rows([event for event in events if event.key])):
        print(f"order {key['id']}: {order['status'] if order else 'deleted'}")
    sys.stdout.flush()


with tidemark.Client(sys.argv[1]) as client:
    client.join_group("order-printer", ["shop.orders"], print_orders, start="earliest").run()
