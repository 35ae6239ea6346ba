-- One transaction of 1 GiB: 1,048,576 rows of 1 KiB. Usage: tidemark sql --shard N < this file
CREATE DATABASE IF NOT EXISTS bulk;
DROP TABLE IF EXISTS bulk.data;
CREATE TABLE bulk.data (id INT AUTO_INCREMENT PRIMARY KEY, data BLOB);
SET cte_max_recursion_depth = 1048576;
INSERT INTO bulk.data (data)
  WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1048576)
  SELECT RANDOM_BYTES(1024) FROM s;
