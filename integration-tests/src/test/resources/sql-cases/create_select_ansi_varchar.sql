-- Expected: the CREATE TABLE gives a latin1 table with one row on all three copies.
-- Query: SELECT name FROM products
-- Row: tea
-- Query: SELECT CHARACTER_SET_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND COLUMN_NAME = 'name'
-- Row: latin1
CREATE DATABASE create_select_ansi_varchar;
USE create_select_ansi_varchar;
SET sql_mode = 'ANSI';
CREATE TABLE products (id INT PRIMARY KEY, name VARCHAR(20)) CHARSET = latin1 SELECT 1 AS id, 'tea' AS name;
