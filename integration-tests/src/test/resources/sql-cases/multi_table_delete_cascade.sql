-- Expected: only order 2 and item 20 remain on all three copies after the DELETE.
-- Query: SELECT id FROM orders
-- Row: 2
-- Query: SELECT id FROM items
-- Row: 20
CREATE DATABASE multi_table_delete_cascade;
USE multi_table_delete_cascade;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1), (2);
INSERT INTO items VALUES (10, 1), (20, 2);
DELETE orders, items FROM orders JOIN items ON items.order_id = orders.id WHERE orders.id = 1;
