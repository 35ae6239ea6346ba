-- Expected: success with equal copies.
-- Query: SELECT id FROM orders WHERE DATE(created_at) = '2027-01-02'
-- Row: 2
CREATE DATABASE index_on_date_of_timestamp;
USE index_on_date_of_timestamp;
CREATE TABLE orders (id INT PRIMARY KEY, created_at TIMESTAMP NOT NULL);
INSERT INTO orders VALUES (1, '2027-01-01 23:30:00');
CREATE INDEX by_day ON orders ((DATE(created_at)));
INSERT INTO orders (id, created_at) VALUES (2, '2027-01-02 00:30:00');
