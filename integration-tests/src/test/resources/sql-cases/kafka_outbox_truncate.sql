-- Expected: equal copies. Its names and events are special only to Kafka Connect.
CREATE DATABASE kafka_outbox_truncate;
USE kafka_outbox_truncate;
CREATE TABLE outbox (id CHAR(36) PRIMARY KEY, aggregatetype VARCHAR(20), aggregateid VARCHAR(20), type VARCHAR(20), payload JSON);
INSERT INTO outbox VALUES ('1', 'order', '7', 'created', '{}');
TRUNCATE TABLE outbox;
