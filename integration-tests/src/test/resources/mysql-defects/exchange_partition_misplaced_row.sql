-- WITHOUT VALIDATION hides row 500 from reads by key on every copy. The copies must count as equal.
-- Mirror: skipped
-- Query: SELECT COUNT(*) FROM orders
-- Row: 2
CREATE DATABASE exchange_partition_misplaced_row;
USE exchange_partition_misplaced_row;
CREATE TABLE orders (id INT PRIMARY KEY, total INT) PARTITION BY HASH (id) PARTITIONS 2;
CREATE TABLE imported (id INT PRIMARY KEY, total INT);
INSERT INTO orders VALUES (1, 10), (2, 20);
INSERT INTO imported VALUES (500, 30);
ALTER TABLE orders EXCHANGE PARTITION p1 WITH TABLE imported WITHOUT VALIDATION;
