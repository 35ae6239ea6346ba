-- Expected: the same ENUM labels on all three copies.
-- Encoding: latin1
-- Query: SELECT color FROM products
-- Row: grün
CREATE DATABASE latin1_create_table_in_procedure;
USE latin1_create_table_in_procedure;
SET NAMES latin1;
DELIMITER //
CREATE PROCEDURE create_products() BEGIN
CREATE TEMPORARY TABLE staging (id INT);
INSERT INTO staging VALUES (1);
CREATE TABLE products (
  id INT PRIMARY KEY, color ENUM('grün', 'rot'));
INSERT INTO products VALUES (1, 1);
END//
DELIMITER ;
CALL create_products();
