-- After an ALTER TABLE that both rebuilds and renames a parent, InnoDB ignores its foreign keys until the node reloads them.
-- Restart: one replica before the last statement
-- Mirror: skipped
-- Query: SELECT id FROM items
CREATE DATABASE cascade_after_rebuild_with_rename;
USE cascade_after_rebuild_with_rename;
CREATE TABLE purchases (id INT PRIMARY KEY, total INT);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES purchases (id) ON DELETE CASCADE);
INSERT INTO purchases VALUES (1, 5);
INSERT INTO items VALUES (10, 1);
ALTER TABLE purchases MODIFY total BIGINT, RENAME TO orders;
DELETE FROM orders WHERE id = 1;
