ALTER TABLE runs
  ADD tags JSON AS (attributes->"$.Tags"),
  ADD is_paused BOOLEAN AS (attributes->"$.Paused"),
  ADD score DECIMAL(20, 5) AS (attributes->"$.Score"),
  ADD due_at DATETIME(6) AS (CONVERT_TZ(
    REGEXP_SUBSTR(attributes->>"$.DueAt", '^[\\d-]+T[\\d:.]+'),
    RIGHT(REPLACE(attributes->>"$.DueAt", 'Z', '+00:00'), 6),
    '+00:00'));
ALTER TABLE runs ADD summary TEXT AS (attributes->>"$.Summary") STORED;
CREATE INDEX by_due_at ON runs (tenant_id, due_at, (COALESCE(ended_at, CAST('9999-12-31' AS DATETIME))) DESC);
CREATE INDEX by_tags ON runs (tenant_id, (CAST(tags AS CHAR(255) ARRAY)));
CREATE INDEX by_score ON runs (tenant_id, is_paused, score);
CREATE FULLTEXT INDEX by_summary ON runs (summary);
