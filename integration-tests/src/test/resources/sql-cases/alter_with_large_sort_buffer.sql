-- Expected: equal copies, although an applier's sort_buffer_size is too small for the statement.
-- Quarantine: allowed
-- Query: SELECT COUNT(*), SUM(LENGTH(body)) FROM notes
-- Row: 2 600000
CREATE DATABASE alter_with_large_sort_buffer;
USE alter_with_large_sort_buffer;
CREATE TABLE notes (body MEDIUMTEXT);
INSERT INTO notes VALUES (REPEAT('b', 300000)), (REPEAT('a', 300000));
SET sort_buffer_size = 64 << 20;
ALTER TABLE notes ORDER BY body;
