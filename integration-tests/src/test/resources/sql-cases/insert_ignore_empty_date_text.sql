-- Expected: success with equal copies.
-- Query: SELECT id FROM orders
-- Row: 1
CREATE DATABASE insert_ignore_empty_date_text;
USE insert_ignore_empty_date_text;
CREATE TABLE orders (id INT PRIMARY KEY, ship_text VARCHAR(10), ship_on DATE AS (STR_TO_DATE(ship_text, '%Y-%m-%d')) STORED);
INSERT IGNORE INTO orders (id, ship_text) VALUES (1, '');
