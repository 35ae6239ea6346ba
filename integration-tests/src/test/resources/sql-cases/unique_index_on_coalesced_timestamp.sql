-- Expected: success with equal copies.
-- Query: SELECT id FROM customers
-- Row: 1
-- Row: 2
CREATE DATABASE unique_index_on_coalesced_timestamp;
USE unique_index_on_coalesced_timestamp;
CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(100), deleted_at TIMESTAMP NULL);
CREATE UNIQUE INDEX active_email ON customers (email, (COALESCE(deleted_at, '1970-01-02')));
INSERT INTO customers VALUES (1, 'a@example.com', '2027-01-01 12:00:00'), (2, 'a@example.com', NULL);
