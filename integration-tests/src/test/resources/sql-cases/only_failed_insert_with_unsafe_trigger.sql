-- MySQL logs the rolled-back order 1, and ends the transaction like a non-transactional change.
-- Events: ddl orders, ddl orders, c orders
-- Query: SELECT id FROM orders
-- Row: 2
CREATE DATABASE only_failed_insert_with_unsafe_trigger;
USE only_failed_insert_with_unsafe_trigger;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TRIGGER create_staging AFTER INSERT ON orders FOR EACH ROW CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT);
DELIMITER //
CREATE PROCEDURE import_orders() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1), (1); END//
DELIMITER ;
BEGIN;
CALL import_orders();
COMMIT;
-- The next write of a session that has rolled back would cause a quarantine.
CONNECT;
INSERT INTO orders VALUES (2);
