-- Expected: the last INSERT adds item 11 on all three copies.
-- Query: SELECT id FROM items
-- Row: 10
-- Row: 11
CREATE DATABASE trigger_inserts_orphan_row;
USE trigger_inserts_orphan_row;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1);
INSERT INTO items VALUES (10, 1);
CREATE TABLE imports (id INT PRIMARY KEY);
DELIMITER //
CREATE TRIGGER import_row AFTER INSERT ON imports FOR EACH ROW BEGIN
  SET foreign_key_checks = 0;
  INSERT INTO items VALUES (11, 99);
  SET foreign_key_checks = 1;
END//
DELIMITER ;
INSERT INTO imports VALUES (1);
