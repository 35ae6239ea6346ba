-- Expected: offices_copy has the label '大阪' and the default 'Wrocław' on all three copies.
-- Query: SELECT region, DEFAULT(city) FROM offices_copy
-- Row: 大阪 Wrocław
CREATE DATABASE create_select_latin1_labels;
USE create_select_latin1_labels;
SET NAMES utf8mb4;
CREATE TABLE offices (id INT PRIMARY KEY, region ENUM('大阪', 'other'), city VARCHAR(20) DEFAULT 'Wrocław');
INSERT INTO offices (id, region) VALUES (1, '大阪');
SET NAMES latin1;
CREATE TABLE offices_copy (PRIMARY KEY (id)) SELECT * FROM offices;
