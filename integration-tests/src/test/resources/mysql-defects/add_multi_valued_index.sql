-- MySQL 9.5.0 and 9.6.0 crash in the ALTER TABLE, also as standalone servers.
-- Crash: allowed
-- Query: SELECT COUNT(*) FROM products
-- Row: 5
CREATE DATABASE add_multi_valued_index;
USE add_multi_valued_index;
CREATE TABLE products (id INT PRIMARY KEY, details JSON);
INSERT INTO products VALUES (1, '{"tags": [1, 2]}'), (2, '{"tags": []}'), (3, NULL), (4, '{"a": 1}'), (5, '{"tags": [3, 3]}');
ALTER TABLE products ADD INDEX ((CAST(details->'$.tags' AS UNSIGNED ARRAY)));
