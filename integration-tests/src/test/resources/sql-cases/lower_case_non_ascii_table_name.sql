-- Expected: the ddl, c and t events all have the source.table 'izin'.
-- Option: lower_case_table_names=1
-- Events: ddl izin, c izin, t izin
CREATE DATABASE lower_case_non_ascii_table_name;
USE lower_case_non_ascii_table_name;
SET NAMES utf8mb4;
CREATE TABLE İZIN (id INT PRIMARY KEY);
INSERT INTO İZIN VALUES (1);
TRUNCATE TABLE İZIN;
