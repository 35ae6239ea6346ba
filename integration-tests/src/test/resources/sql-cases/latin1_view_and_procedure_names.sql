-- Expected: the same view, column and procedure names on all three copies.
-- Encoding: latin1
-- Query: SELECT année FROM résumé
-- Row: 2027
-- Query: CALL créer()
-- Row: 1
CREATE DATABASE latin1_view_and_procedure_names;
USE latin1_view_and_procedure_names;
SET NAMES latin1;
CREATE VIEW résumé (année) AS SELECT 2027;
CREATE PROCEDURE créer() SELECT 1;
