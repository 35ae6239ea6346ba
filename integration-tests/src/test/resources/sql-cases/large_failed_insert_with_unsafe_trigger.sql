-- The log has chunks of the rolled-back orders before their missing XID event shows the rollback.
-- Events: ddl orders, ddl orders, c orders
-- Query: SELECT id, LENGTH(scan) FROM orders
-- Row: 2 600000
CREATE DATABASE large_failed_insert_with_unsafe_trigger;
USE large_failed_insert_with_unsafe_trigger;
CREATE TABLE orders (id INT PRIMARY KEY, scan LONGBLOB);
CREATE TRIGGER create_staging AFTER INSERT ON orders FOR EACH ROW CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT);
DELIMITER //
CREATE PROCEDURE import_orders(size_bytes INT) BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1, REPEAT('x', size_bytes)), (1, ''); END//
DELIMITER ;
BEGIN;
CALL import_orders(300000);
COMMIT;
BEGIN;
CALL import_orders(10000000);
COMMIT;
-- The next write of a session that has rolled back would cause a quarantine.
CONNECT;
INSERT INTO orders VALUES (2, REPEAT('y', 600000));
