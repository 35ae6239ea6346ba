"""Shows that the log cannot tell a copy with renumbered keys from one with newer rows.

Both migrations replace the orders (1, paid), (2, unpaid) by a shadow table. The first adds 1 to
each key, so key 2 then names another order. The second keeps the keys: it omits order 1, pays
order 2 and adds order 3, so a read of key 2 must return the paid row.

Failure: their events differ, so that a node could tell them apart.
"""

from lib.harness import Cluster, assert_no_violations, run_check

COPY_QUERIES = (
    "SELECT id + 1, label FROM orders",
    "SELECT id, 'paid' FROM orders WHERE id = 2 UNION ALL SELECT 3, 'unpaid'",
)


def record_migration(cluster: Cluster, copy_query: str) -> list[object]:
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql(
            "USE bars; CREATE TABLE orders (id INT PRIMARY KEY, label TEXT);"
            "INSERT orders VALUES (1, 'paid'), (2, 'unpaid')"
        )
        _, token = cluster.wait_for_copies()
        connection.execute_sql(
            f"CREATE TABLE shadow LIKE orders; INSERT shadow {copy_query};"
            "RENAME TABLE orders TO former, shadow TO orders; DROP TABLE former, orders"
        )
        events, _ = cluster.collect_events(primary, token, cluster.write_marker(connection))
    return [
        [event["source"]["table"], *map(event.get, ("op", "ddl", "before", "after"))]
        for event in events
    ]


def check_migrations(cluster: Cluster) -> str:
    renumbered, refreshed = (record_migration(cluster, query) for query in COPY_QUERIES)
    assert_no_violations([] if renumbered == refreshed else [f"{renumbered} != {refreshed}"])
    return f"both migrations have the same {len(renumbered)} events"


run_check(check_migrations)
