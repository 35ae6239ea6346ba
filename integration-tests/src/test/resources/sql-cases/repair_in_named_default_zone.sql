-- Expected: the repair, its events and all reads have the dates of the server's zone, also for keys in its repeated hour.
-- Option: default_time_zone=America/New_York
-- Quarantine: required
-- Query: SELECT UNIX_TIMESTAMP(created_at), created_on FROM orders FORCE INDEX (created_on) WHERE created_on > '2027-01-01'
-- Row: 1825556400 2027-11-06
-- Row: 1825565400 2027-11-07
-- Row: 1825569000 2027-11-07
CREATE DATABASE repair_in_named_default_zone;
USE repair_in_named_default_zone;
CREATE TABLE orders (created_at TIMESTAMP PRIMARY KEY, created_on DATE AS (DATE(created_at)), KEY (created_on));
CREATE TABLE items (created_at TIMESTAMP NULL, FOREIGN KEY (created_at) REFERENCES orders (created_at));
DELIMITER //
CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; INSERT INTO orders (created_at) VALUES ('2027-01-01 12:00:00'); END//
DELIMITER ;
SET autocommit = 0;
LOCK TABLES orders WRITE;
INSERT INTO orders (created_at) VALUES ('2027-01-01 12:00:00');
INSERT INTO orders (created_at) VALUES ('2027-11-06 23:00:00'), ('2027-11-07 01:30:00-04:00'), ('2027-11-07 01:30:00-05:00');
CALL insert_duplicate();
COMMIT;
UNLOCK TABLES;
