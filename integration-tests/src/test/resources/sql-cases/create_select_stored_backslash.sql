-- Expected: the primary's paths on all three copies, as after separate INSERT statements.
-- Query: SELECT LENGTH(path) FROM files UNION ALL SELECT LENGTH(path) FROM keyless_files
-- Row: 7
-- Row: 7
CREATE DATABASE create_select_stored_backslash;
USE create_select_stored_backslash;
SET sql_mode = 'NO_BACKSLASH_ESCAPES';
CREATE TABLE files (id INT PRIMARY KEY, name VARCHAR(8) COMMENT 'STORED, (', path VARCHAR(20) AS (CONCAT('C:\', name)) STORED, upper_name VARCHAR(8) AS (UPPER(name)) STORED, KEY (upper_name(2) DESC, id), KEY ((id + 1))) SELECT 1 AS id, 'abc' AS name;
SET sql_mode = 'NO_BACKSLASH_ESCAPES,ANSI', sql_quote_show_create = 0;
CREATE TABLE keyless_files (id INT UNIQUE, name VARCHAR(8), path VARCHAR(20) AS (CONCAT('C:\', name)) STORED) SELECT 1 AS id, 'abc' AS name;
