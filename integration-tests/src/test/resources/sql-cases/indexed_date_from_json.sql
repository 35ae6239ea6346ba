-- Expected: success with equal copies.
-- Query: SELECT ship_on FROM orders
-- Row: 2027-03-04
CREATE DATABASE indexed_date_from_json;
USE indexed_date_from_json;
CREATE TABLE orders (id INT PRIMARY KEY, details JSON);
ALTER TABLE orders ADD ship_on DATE AS (details->>'$.ship_on'), ADD INDEX (ship_on);
INSERT INTO orders (id, details) VALUES (1, '{"ship_on": "2027-03-04"}');
