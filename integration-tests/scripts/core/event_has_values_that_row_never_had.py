"""B2, D2: an event has the values that its write stored.

Trigger: a trigger toggles foreign_key_checks, so InnoDB skips an ON DELETE SET NULL. The same
statement then updates another column of the child.

Failure: the update's event has a NULL foreign key, although the row and its logged image do not.

With --composite, a BEFORE UPDATE trigger deletes the row's parent, and the update changes one
column of the composite foreign key. The event keeps the other column, which the cascade cleared.

With --control, the trigger does nothing.
"""

import sys

from lib.harness import Cluster, assert_true, run_check

if "--composite" in sys.argv:
    TRIGGER_TIME = "BEFORE UPDATE ON items"
    TRIGGER_BODY = "DELETE FROM orders WHERE id = OLD.order_id"
    WRITE_SQL = "UPDATE items SET order_id = 2"
else:
    TRIGGER_TIME = "BEFORE DELETE ON orders"
    TRIGGER_BODY = (
        "SET foreign_key_checks = 0; DELETE FROM notes WHERE id = 0; SET foreign_key_checks = 1"
    )
    WRITE_SQL = "INSERT cancellations VALUES (1)"

SCHEMA_SQL = f"""
USE bars;
CREATE TABLE notes (id INT PRIMARY KEY);
CREATE TABLE cancellations (id INT PRIMARY KEY);
CREATE TABLE orders (tenant INT, id INT, PRIMARY KEY (tenant, id));
CREATE TABLE items (id INT PRIMARY KEY, tenant INT, order_id INT, quantity INT,
  FOREIGN KEY (tenant, order_id) REFERENCES orders (tenant, id) ON DELETE SET NULL);
INSERT orders VALUES (1, 1), (1, 2);
INSERT items VALUES (10, 1, 1, 5);
CREATE TRIGGER cancel_order AFTER INSERT ON cancellations FOR EACH ROW
  BEGIN DELETE FROM orders WHERE id = NEW.id; UPDATE items SET quantity = 0; END;
CREATE TRIGGER change_cascade {TRIGGER_TIME} FOR EACH ROW
  BEGIN {"DO 1" if "--control" in sys.argv else TRIGGER_BODY}; END
"""


def check_event_values(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    with cluster.connect_mysql(primary) as connection:
        connection.execute_sql(SCHEMA_SQL)
        _, token = cluster.wait_for_copies()
        connection.execute_sql(WRITE_SQL)
        [row] = connection.execute_sql("SELECT * FROM items WHERE id = 10")
        events, _ = cluster.collect_events(primary, token, cluster.write_marker(connection))
    expected_values = [None if value is None else int(value) for value in row]
    after = next(event["after"] for event in events if event["op"] == "u")
    assert_true(
        list(after.values()) == expected_values,
        f"the event has {after}, but the row has {expected_values}",
    )
    return f"the event and the row have {after}"


run_check(check_event_values)
