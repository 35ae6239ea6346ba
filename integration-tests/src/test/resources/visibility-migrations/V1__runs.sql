CREATE TABLE runs (
  tenant_id CHAR(64) NOT NULL,
  run_id CHAR(64) NOT NULL,
  started_at DATETIME(6) NOT NULL,
  ended_at DATETIME(6),
  attributes JSON,
  PRIMARY KEY (tenant_id, run_id)
);
CREATE INDEX by_end ON runs (tenant_id, (COALESCE(ended_at, CAST('9999-12-31' AS DATETIME))) DESC, started_at DESC);
INSERT INTO runs VALUES ('t', 'a', NOW(), NULL, '{"Tags": ["urgent"], "DueAt": "2027-03-04T08:00:00Z", "Summary": "lost parcel"}');
