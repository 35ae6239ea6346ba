-- MySQL maps the table once for each alias, as it does for discarded rows under LOCK TABLES.
-- Expected: no quarantine, also for a transaction of several chunks.
-- Query: SELECT SUM(amount), MIN(amount), MAX(amount) FROM stock
-- Row: 0 -2 2
CREATE DATABASE self_join_update;
USE self_join_update;
CREATE TABLE stock (id INT PRIMARY KEY, amount INT, note TEXT);
INSERT INTO stock WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < 199) SELECT id, 0, REPEAT('x', 2000) FROM n;
UPDATE stock a JOIN stock b ON a.id = 0 AND b.id = 100 SET a.amount = a.amount - 1, b.amount = b.amount + 1;
BEGIN;
UPDATE stock a JOIN stock b ON b.id = a.id + 100 SET a.amount = a.amount - 1, b.amount = b.amount + 1;
DELETE a, b FROM stock a JOIN stock b ON a.id = 1 AND b.id = 101;
COMMIT;
