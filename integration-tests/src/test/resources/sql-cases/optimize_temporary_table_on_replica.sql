-- Expected: the replica continues to serve.
-- Replica: from the second statement
CREATE DATABASE optimize_temporary_table_on_replica;
USE optimize_temporary_table_on_replica;
CREATE TEMPORARY TABLE staging (id INT);
OPTIMIZE TABLE staging;
