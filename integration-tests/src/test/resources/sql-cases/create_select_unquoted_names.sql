-- Expected: the CREATE TABLE gives the same table on all three copies.
-- Query: SELECT `select`, `1e5`, `_utf8` FROM totals
-- Row: 1 2 3
CREATE DATABASE create_select_unquoted_names;
USE create_select_unquoted_names;
SET sql_quote_show_create = 0;
CREATE TABLE totals SELECT 1 AS `select`, 2 AS `1e5`, 3 AS `_utf8`;
