-- Expected: the INSERT adds its row to a utf8mb3 table on all three copies.
-- Query: SELECT name FROM products
-- Row: tea
-- Query: SELECT CHARACTER_SET_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND COLUMN_NAME = 'name'
-- Row: utf8mb3
CREATE DATABASE create_like_temporary_varchar;
USE create_like_temporary_varchar;
CREATE TEMPORARY TABLE template (id INT PRIMARY KEY, name VARCHAR(20)) CHARSET = utf8mb3;
CREATE TABLE products LIKE template;
INSERT INTO products VALUES (1, 'tea');
