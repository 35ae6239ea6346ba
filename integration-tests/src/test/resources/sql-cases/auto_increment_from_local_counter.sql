-- Expected: the primary's numbers on all three copies, although a rollback advanced only its counter.
-- Quarantine: required
-- Query: SELECT COUNT(*) FROM orders WHERE wide_id > 5
-- Row: 2
CREATE DATABASE auto_increment_from_local_counter;
USE auto_increment_from_local_counter;
CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY);
INSERT INTO orders VALUES (), ();
BEGIN;
INSERT INTO orders VALUES (), (), ();
ROLLBACK;
ALTER TABLE orders MODIFY id INT, ADD wide_id SERIAL;
