-- Expected: the transaction adds orders 1 and 2 on all three copies.
-- Encoding: gbk
-- Query: SELECT id FROM orders
-- Row: 1
-- Row: 2
-- Events: ddl orders, c orders, c orders
CREATE DATABASE gbk_savepoint_name;
USE gbk_savepoint_name;
CREATE TABLE orders (id INT PRIMARY KEY);
SET NAMES gbk;
BEGIN;
INSERT INTO orders VALUES (1);
SAVEPOINT 名 ;
INSERT INTO orders VALUES (2);
COMMIT;
