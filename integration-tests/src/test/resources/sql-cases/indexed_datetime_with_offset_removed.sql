-- Expected: success with equal copies.
-- Query: SELECT due_at FROM jobs
-- Row: 2027-03-04 08:00:00
CREATE DATABASE indexed_datetime_with_offset_removed;
USE indexed_datetime_with_offset_removed;
CREATE TABLE jobs (id INT PRIMARY KEY, due_text VARCHAR(25),
  due_at DATETIME AS (CONVERT_TZ(LEFT(due_text, 19), RIGHT(due_text, 6), '+00:00')), INDEX (due_at));
INSERT INTO jobs (id, due_text) VALUES (1, '2027-03-04 10:00:00+02:00');
