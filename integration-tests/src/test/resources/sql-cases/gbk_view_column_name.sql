-- Expected: the CREATE VIEW gives the same view on all three copies.
-- Encoding: gbk
-- Query: SELECT `名` FROM customer_names
-- Row: 1
CREATE DATABASE gbk_view_column_name;
USE gbk_view_column_name;
SET NAMES gbk;
CREATE VIEW customer_names (名) AS SELECT 1;
