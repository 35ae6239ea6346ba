-- The primary keeps orders 1 and 2 without logging them, although the INSERT fails.
-- Difference: required
-- Query: SELECT id FROM orders
-- Row: 1
-- Row: 2
CREATE DATABASE trigger_rollback_to_savepoint_failed_insert;
USE trigger_rollback_to_savepoint_failed_insert;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE audit (order_id INT PRIMARY KEY);
DELIMITER //
CREATE TRIGGER audit_order AFTER INSERT ON orders FOR EACH ROW BEGIN SAVEPOINT before_audit; INSERT INTO audit VALUES (NEW.id); ROLLBACK TO before_audit; END//
DELIMITER ;
DELIMITER //
CREATE PROCEDURE import_orders() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1), (2), (1); END//
DELIMITER ;
BEGIN;
CALL import_orders();
COMMIT;
