-- Expected: all three copies have the committed rows in InnoDB tables.
-- CREATE TEMPORARY TABLE ... SELECT keeps a disabled engine, and the other forms replace it.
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
CREATE TEMPORARY TABLE replaced (id INT) ENGINE = MEMORY;
CREATE TABLE archive LIKE staging;
INSERT INTO archive TABLE staging;
ALTER TABLE staging ADD note INT, RENAME renamed;
OPTIMIZE TABLE renamed;
ANALYZE TABLE renamed;
TRUNCATE renamed;
DROP TABLE renamed, copy;
