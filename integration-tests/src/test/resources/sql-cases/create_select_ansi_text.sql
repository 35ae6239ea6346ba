-- Expected: a latin1 table with the name 'crème brûlée' on all three copies.
-- Query: SELECT name FROM products
-- Row: crème brûlée
-- Query: SELECT CHARACTER_SET_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND COLUMN_NAME = 'name'
-- Row: latin1
CREATE DATABASE create_select_ansi_text;
USE create_select_ansi_text;
SET NAMES utf8mb4;
SET sql_mode = 'ANSI';
CREATE TABLE products (id INT PRIMARY KEY, name TEXT) CHARSET = latin1 SELECT 1 AS id, 'crème brûlée' AS name;
