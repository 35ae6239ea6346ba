-- Expected: success with equal copies.
-- Query: SELECT amount FROM orders
-- Row: 19.99
-- Row: 0.05
CREATE DATABASE stored_integer_division;
USE stored_integer_division;
CREATE TABLE orders (id INT PRIMARY KEY, amount_cents BIGINT);
INSERT INTO orders VALUES (1, 1999);
ALTER TABLE orders ADD amount DECIMAL(12, 2) AS (amount_cents / 100) STORED;
INSERT INTO orders (id, amount_cents) VALUES (2, 5);
