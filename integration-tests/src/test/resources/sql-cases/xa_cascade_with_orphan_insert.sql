-- Expected: item 11 remains on all three copies.
-- Query: SELECT id FROM items
-- Row: 11
-- Quarantine: required
CREATE DATABASE xa_cascade_with_orphan_insert;
USE xa_cascade_with_orphan_insert;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1);
INSERT INTO items VALUES (10, 1);
SET transaction_isolation = 'READ-COMMITTED';
XA START 'delete_order';
DELETE FROM orders WHERE id = 1;
XA END 'delete_order';
XA PREPARE 'delete_order';
SET foreign_key_checks = 0;
INSERT INTO items VALUES (11, 1);
XA COMMIT 'delete_order';
