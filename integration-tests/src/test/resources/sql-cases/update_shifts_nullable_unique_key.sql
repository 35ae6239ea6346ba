-- Expected: the UPDATE leaves the values 2, 3 and 4 on all three copies.
-- Query: SELECT * FROM entries
-- Row: 2
-- Row: 3
-- Row: 4
CREATE DATABASE update_shifts_nullable_unique_key;
USE update_shifts_nullable_unique_key;
CREATE TABLE entries (sort_index INT UNIQUE);
INSERT INTO entries VALUES (1), (2), (3);
UPDATE entries SET sort_index = sort_index + 1 ORDER BY sort_index DESC;
