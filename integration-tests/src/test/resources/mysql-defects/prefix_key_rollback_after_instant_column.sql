-- The primary truncates the key to its prefix during the rollback.
-- Difference: required
-- Undecided: pages
-- Source: replica
-- Query: SELECT path FROM pages
-- Row: /docs/index.html
-- Saved: ('/docs', NULL)
CREATE DATABASE prefix_key_rollback_after_instant_column;
USE prefix_key_rollback_after_instant_column;
CREATE TABLE pages (path VARCHAR(100), PRIMARY KEY (path(5)));
INSERT INTO pages VALUES ('/docs/index.html');
ALTER TABLE pages ADD view_count INT, ALGORITHM = INSTANT;
BEGIN;
UPDATE pages SET path = UPPER(path);
ROLLBACK;
