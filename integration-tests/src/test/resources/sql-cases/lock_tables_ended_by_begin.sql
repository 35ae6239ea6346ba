-- BEGIN ends LOCK TABLES and commits. The events must not pass for those of a self-join.
-- Expected: orders 1, 2 and 3 on all three copies, each with an event.
-- Query: SELECT id FROM orders
-- Row: 1
-- Row: 2
-- Row: 3
-- Quarantine: required
CREATE DATABASE lock_tables_ended_by_begin;
USE lock_tables_ended_by_begin;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id));
DELIMITER //
CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1); END//
DELIMITER ;
SET autocommit = 0;
LOCK TABLES orders WRITE;
INSERT INTO orders VALUES (1);
INSERT INTO orders VALUES (2);
CALL insert_duplicate();
INSERT INTO orders VALUES (3);
BEGIN;
COMMIT;
