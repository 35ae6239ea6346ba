-- Expected: a latin1 table with the name 'crème brûlée' on all three copies.
-- Query: SELECT name FROM products
-- Row: crème brûlée
-- Query: SELECT CHARACTER_SET_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND COLUMN_NAME = 'name'
-- Row: latin1
CREATE DATABASE create_like_temporary_text;
USE create_like_temporary_text;
SET NAMES utf8mb4;
CREATE TEMPORARY TABLE template (id INT PRIMARY KEY, name TEXT) CHARSET = latin1;
CREATE TABLE products LIKE template;
INSERT INTO products VALUES (1, 'crème brûlée');
