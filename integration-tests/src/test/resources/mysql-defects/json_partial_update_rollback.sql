-- The primary keeps 'paid' after the rollback. The document must be stored outside the row's page, and its key must have changed.
-- Difference: required
-- Undecided: invoices
-- Source: replica
-- Query: SELECT id, document->>'$.state' FROM invoices
-- Row: 2 open
-- Saved: "state": "paid"
CREATE DATABASE json_partial_update_rollback;
USE json_partial_update_rollback;
CREATE TABLE invoices (id INT PRIMARY KEY, document JSON);
INSERT INTO invoices VALUES (1, JSON_OBJECT('state', 'open', 'attachment', REPEAT('x', 20000)));
UPDATE invoices SET id = 2;
BEGIN;
UPDATE invoices SET document = JSON_SET(document, '$.state', 'paid');
ROLLBACK;
