-- Expected: InnoDB replaces the disabled engines, and all three copies have the committed rows.
-- Query: SELECT id FROM orders
-- Row: 1
-- Row: 3
CREATE DATABASE memory_temporary_table;
USE memory_temporary_table;
CREATE TABLE orders (id INT PRIMARY KEY) ENGINE = MyISAM;
BEGIN;
CREATE TEMPORARY TABLE staging (id INT, KEY USING HASH (id)) ENGINE = MEMORY SELECT 1 id;
INSERT INTO orders TABLE staging;
SAVEPOINT staged;
UPDATE orders, staging SET orders.id = 2, staging.id = 2;
CREATE TEMPORARY TABLE copy ENGINE = HEAP TABLE orders;
ROLLBACK TO staged;
INSERT INTO orders VALUES (3);
COMMIT;
ALTER TABLE staging ADD note TEXT, RENAME renamed;
OPTIMIZE TABLE renamed;
ANALYZE TABLE renamed;
TRUNCATE renamed;
DROP TABLE renamed, copy;
