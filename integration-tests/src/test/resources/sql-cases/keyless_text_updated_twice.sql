-- The table has no primary key, one statement changes a row twice, and the TEXT values have equal lengths.
-- Expected: the row (7, 30, 'CHF') on all three copies.
-- Query: SELECT * FROM prices
-- Row: 7 30 CHF
CREATE DATABASE keyless_text_updated_twice;
USE keyless_text_updated_twice;
CREATE TABLE prices (product_id INT UNIQUE, cents INT, currency TEXT);
INSERT INTO prices VALUES (7, 10, 'EUR');
INSERT INTO prices VALUES (7, 20, 'USD'), (7, 30, 'CHF') AS incoming ON DUPLICATE KEY UPDATE cents = incoming.cents, currency = incoming.currency;
