-- old_alter_table is not logged, so only the primary rebuilds the table and loses its hidden FTS_DOC_ID column.
-- Clone: allowed
-- Query: SELECT id, body, rating FROM reviews
-- Row: 1 good 5
CREATE DATABASE instant_column_after_unlogged_copy;
USE instant_column_after_unlogged_copy;
CREATE TABLE reviews (id INT PRIMARY KEY, body TEXT, FULLTEXT by_body (body));
SET old_alter_table = 1;
ALTER TABLE reviews DROP INDEX by_body;
SET old_alter_table = 0;
ALTER TABLE reviews ADD rating INT, ALGORITHM = INSTANT;
INSERT INTO reviews VALUES (1, 'good', 5);
