-- Expected: success with equal copies.
-- Query: SELECT id FROM orders
-- Row: 1
-- Row: 2
CREATE DATABASE check_timestamp_against_literal;
USE check_timestamp_against_literal;
CREATE TABLE orders (id INT PRIMARY KEY, created_at TIMESTAMP NOT NULL);
INSERT INTO orders VALUES (1, '2027-01-01 23:30:00');
ALTER TABLE orders ADD CHECK (created_at >= '2000-01-01');
INSERT INTO orders (id, created_at) VALUES (2, '2027-01-02 00:30:00');
