-- Expected: the INSERT leaves the row (7, 30) on all three copies.
-- Query: SELECT * FROM prices
-- Row: 7 30
CREATE DATABASE upsert_nullable_unique_key;
USE upsert_nullable_unique_key;
CREATE TABLE prices (product_id INT UNIQUE, cents INT);
INSERT INTO prices VALUES (7, 10), (7, 20), (7, 10), (7, 30) AS incoming ON DUPLICATE KEY UPDATE cents = incoming.cents;
