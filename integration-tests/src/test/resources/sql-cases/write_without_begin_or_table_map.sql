-- After the savepoint, MySQL logs the session's next transaction without BEGIN and without a table map.
-- Quarantine: required
-- Query: SELECT id FROM notes
-- Row: 1
CREATE DATABASE write_without_begin_or_table_map;
USE write_without_begin_or_table_map;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id));
CREATE TABLE notes (id INT PRIMARY KEY);
SET autocommit = 0;
LOCK TABLES items WRITE;
INSERT INTO items VALUES (1, NULL);
SAVEPOINT s;
COMMIT;
UNLOCK TABLES;
INSERT INTO notes VALUES (1);
COMMIT;
