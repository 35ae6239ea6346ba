-- The binlog has orders 1 and 2, which the primary rolls back.
-- Query: SELECT id FROM orders
-- Row: 9
-- Saved: (2)
CREATE DATABASE trigger_temporary_table_failed_insert;
USE trigger_temporary_table_failed_insert;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TRIGGER create_staging AFTER INSERT ON orders FOR EACH ROW CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT);
DELIMITER //
CREATE PROCEDURE import_orders() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1), (2), (1); END//
DELIMITER ;
BEGIN;
INSERT INTO orders VALUES (9);
CALL import_orders();
COMMIT;
