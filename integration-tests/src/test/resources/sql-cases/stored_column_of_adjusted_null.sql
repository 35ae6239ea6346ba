-- With a BEFORE trigger, the primary computes the column before it turns NULL into 0. No session setting is involved.
-- Expected: the same doubled value on all three copies and in the event.
-- Query: SELECT * FROM items
-- Row: 1 0 null
CREATE DATABASE stored_column_of_adjusted_null;
USE stored_column_of_adjusted_null;
CREATE TABLE items (id INT PRIMARY KEY, quantity INT NOT NULL, doubled INT AS (quantity * 2) STORED);
CREATE TRIGGER normalize_id BEFORE INSERT ON items FOR EACH ROW SET NEW.id = ABS(NEW.id);
INSERT IGNORE INTO items (id, quantity) VALUES (1, NULL);
