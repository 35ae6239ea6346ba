-- Expected: equal copies. Its names and events are special only to Kafka Connect.
CREATE DATABASE kafka_topic_name_length;
USE kafka_topic_name_length;
SET NAMES utf8mb4;
CREATE TABLE история_изменений_адресов_доставки_покупателей (id INT PRIMARY KEY);
INSERT INTO история_изменений_адресов_доставки_покупателей VALUES (1);
