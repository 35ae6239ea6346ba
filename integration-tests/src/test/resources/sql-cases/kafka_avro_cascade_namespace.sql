-- Expected: equal copies. Its names and events are special only to Kafka Connect.
CREATE DATABASE kafka_avro_cascade_namespace;
USE kafka_avro_cascade_namespace;
CREATE TABLE orders (id INT PRIMARY KEY);
CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE);
INSERT INTO orders VALUES (1);
INSERT INTO items VALUES (10, 1);
DELETE FROM orders;
