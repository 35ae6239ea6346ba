-- Expected: success with equal copies.
-- Query: SELECT * FROM orders
-- Row: 10 1
-- Row: 20 2
-- Quarantine: allowed
CREATE DATABASE auto_increment_after_parallel_read;
USE auto_increment_after_parallel_read;
CREATE TABLE orders (id INT PRIMARY KEY);
INSERT INTO orders VALUES (10), (20);
SET innodb_parallel_read_threads = 8;
SELECT COUNT(*) FROM orders;
SET innodb_parallel_read_threads = DEFAULT;
ALTER TABLE orders ADD sequence_number BIGINT AUTO_INCREMENT UNIQUE;
