-- Expected: success with equal copies.
-- Query: SELECT created_on FROM orders
-- Row: 2027-01-01
-- Row: 2027-01-02
CREATE DATABASE stored_date_of_timestamp;
USE stored_date_of_timestamp;
CREATE TABLE orders (id INT PRIMARY KEY, created_at TIMESTAMP NOT NULL);
INSERT INTO orders VALUES (1, '2027-01-01 23:30:00');
ALTER TABLE orders ADD created_on DATE AS (DATE(created_at)) STORED;
INSERT INTO orders (id, created_at) VALUES (2, '2027-01-02 00:30:00');
