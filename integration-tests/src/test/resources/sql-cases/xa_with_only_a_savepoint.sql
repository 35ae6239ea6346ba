-- Expected: every applier continues.
-- Query: SELECT id FROM orders
-- Events: ddl orders
CREATE DATABASE xa_with_only_a_savepoint;
USE xa_with_only_a_savepoint;
CREATE TABLE orders (id INT PRIMARY KEY);
DELIMITER //
CREATE PROCEDURE import_orders() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders VALUES (1), (1); END//
DELIMITER ;
XA START 'import';
CALL import_orders();
SAVEPOINT imported;
XA END 'import';
XA PREPARE 'import';
XA COMMIT 'import';
