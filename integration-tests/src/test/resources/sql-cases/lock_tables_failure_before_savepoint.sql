-- The failed statement discards order 1 from the binlog, and the rollback discards the repeated table maps.
-- Expected: order 1 on all three copies, with an event.
-- Query: SELECT id FROM orders
-- Row: 1
-- Quarantine: required
CREATE DATABASE lock_tables_failure_before_savepoint;
USE lock_tables_failure_before_savepoint;
CREATE TABLE customers (id INT PRIMARY KEY);
CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, FOREIGN KEY (customer_id) REFERENCES customers (id));
CREATE TABLE notes (id INT PRIMARY KEY);
DELIMITER //
CREATE PROCEDURE insert_duplicate()
BEGIN
  DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;
  INSERT INTO orders VALUES (1, NULL);
END//
DELIMITER ;
SET autocommit = 0;
LOCK TABLES orders WRITE, notes WRITE;
INSERT INTO orders VALUES (1, NULL);
CALL insert_duplicate();
SAVEPOINT first;
INSERT INTO orders VALUES (2, NULL);
ROLLBACK TO first;
INSERT INTO notes VALUES (1);
COMMIT;
UNLOCK TABLES;
