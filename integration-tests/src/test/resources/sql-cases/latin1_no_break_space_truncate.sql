-- Expected: a t event whose source.table is 'orders'.
-- Encoding: latin1
-- Query: SELECT id FROM orders
-- Events: ddl orders, c orders, t orders
CREATE DATABASE latin1_no_break_space_truncate;
USE latin1_no_break_space_truncate;
SET NAMES latin1;
CREATE TABLE orders (id INT PRIMARY KEY);
INSERT INTO orders VALUES (1);
TRUNCATE TABLE orders;
