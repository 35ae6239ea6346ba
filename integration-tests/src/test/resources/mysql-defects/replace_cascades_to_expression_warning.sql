-- The cascade evaluates the index expression, whose warning keeps the successful REPLACE out of the binlog.
-- Difference: required
-- Undecided: items orders
-- Source: primary
-- Query: SELECT status, (SELECT COUNT(*) FROM items) FROM orders
-- Row: paid 0
-- Saved: (10, 1, 'XL')
CREATE DATABASE replace_cascades_to_expression_warning;
USE replace_cascades_to_expression_warning;
CREATE TABLE orders (id INT PRIMARY KEY, status VARCHAR(10));
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, size_text VARCHAR(10), INDEX ((CAST(size_text AS SIGNED))), FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1, 'new');
INSERT IGNORE INTO items VALUES (10, 1, 'XL');
REPLACE INTO orders VALUES (1, 'paid');
