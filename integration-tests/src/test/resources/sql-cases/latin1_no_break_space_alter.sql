-- Expected: a ddl event and then a c event for orders.
-- Encoding: latin1
-- Query: SELECT * FROM orders
-- Row: 1 5
-- Events: ddl orders, ddl orders, c orders
CREATE DATABASE latin1_no_break_space_alter;
USE latin1_no_break_space_alter;
SET NAMES latin1;
CREATE TABLE orders (id INT PRIMARY KEY);
ALTER TABLE orders ADD quantity INT;
INSERT INTO orders VALUES (1, 5);
