-- Expected: item 10 remains on all three copies.
-- Quarantine: required
-- Query: SELECT id FROM items
-- Row: 10
CREATE DATABASE trigger_replaces_parent_unchecked;
USE trigger_replaces_parent_unchecked;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1);
INSERT INTO items VALUES (10, 1);
CREATE TABLE imports (id INT PRIMARY KEY);
DELIMITER //
CREATE TRIGGER import_row AFTER INSERT ON imports FOR EACH ROW BEGIN
  SET foreign_key_checks = 0;
  REPLACE INTO orders VALUES (NEW.id);
  SET foreign_key_checks = 1;
END//
DELIMITER ;
INSERT INTO imports VALUES (1);
