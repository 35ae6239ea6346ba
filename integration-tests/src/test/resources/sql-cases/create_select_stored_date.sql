-- Expected: the date in the writer's zone, although MySQL logs the statement before it uses that zone.
-- Query: SELECT created_on FROM copied
-- Row: 2020-01-02
CREATE DATABASE create_select_stored_date;
USE create_select_stored_date;
CREATE TABLE orders (id INT PRIMARY KEY, created_at TIMESTAMP);
INSERT INTO orders VALUES (1, '2020-01-01 20:00');
SET time_zone = '+08:00';
CREATE TABLE copied (PRIMARY KEY (id), created_on DATE AS (DATE(created_at)) STORED) SELECT * FROM orders;
