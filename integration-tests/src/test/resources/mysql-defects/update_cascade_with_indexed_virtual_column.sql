-- MySQL 8.4.2 reads uninitialized memory here: it crashes, or wrongly reports error 1451. 9.5.0 is correct.
-- Crash: allowed
-- Query: SELECT COUNT(*) FROM items JOIN orders ON orders.id = order_id
-- Row: 3
CREATE DATABASE update_cascade_with_indexed_virtual_column;
USE update_cascade_with_indexed_virtual_column;
CREATE TABLE orders (id INT PRIMARY KEY, total INT, total_copy INT AS (total), INDEX (total_copy));
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON UPDATE CASCADE);
INSERT INTO orders (id, total) VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO items VALUES (1, 1), (2, 1), (3, 2);
UPDATE orders SET id = 11, total = 3 WHERE id = 1;
