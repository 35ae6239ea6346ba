-- Expected: equal copies. Its names and events are special only to Kafka Connect.
CREATE DATABASE kafka_avro_table_and_column_names;
USE kafka_avro_table_and_column_names;
CREATE TABLE `order-items` (id INT PRIMARY KEY);
CREATE TABLE 2024_log (id INT PRIMARY KEY);
CREATE TABLE accounts (id INT PRIMARY KEY, 2fa_enabled INT);
INSERT INTO `order-items` VALUES (1);
INSERT INTO 2024_log VALUES (1);
INSERT INTO accounts VALUES (1, 1);
