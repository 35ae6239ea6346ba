#!/usr/bin/env bash
# Alternates single-row inserts into a table without expressions, one with a stored column, and one
# for which the capture looks up the writer's time zone. Prints commits
# per second, and the rows per second of one large transaction.
#
#   generated-columns.sh MYSQL_HOME WRITER_COUNT...
#
#   BASE_PORT  the cluster's first port; default 7400
set -euo pipefail

tidemark=$(dirname "${BASH_SOURCE[0]}")/../bin/tidemark
mysql_home=$1
shift
data_directory=$(mktemp -d)
trap '"$tidemark" cluster stop --data-dir "$data_directory" >&2; rm -r "$data_directory"' EXIT
"$tidemark" cluster start --data-dir "$data_directory" --base-port "${BASE_PORT:-7400}" >&2
export TIDEMARK_CLIENT_CONFIG=$data_directory/client.json
MYSQL_PWD=$(jq -r .mysql.password "$TIDEMARK_CLIENT_CONFIG")
export MYSQL_PWD
user=$(jq -r .mysql.user "$TIDEMARK_CLIENT_CONFIG")
address=$("$tidemark" status --json | jq -r '.shards[0].nodes[] | select(.role == "primary").mysql_address')

# Runs SQL STATEMENT_COUNT times on WRITER_COUNT connections, and prints ROW_COUNT per second.
measure_rate() {
  local sql=$1 writer_count=$2 statement_count=$3 row_count=$4
  "$mysql_home/bin/mysqlslap" --no-defaults --host 127.0.0.1 --port "${address#*:}" --user "$user" \
    --create-schema shop --query "$sql" --concurrency "$writer_count" \
    --number-of-queries "$statement_count" --csv |
    awk -F, -v row_count="$row_count" '{ printf "%d\n", row_count / $3 }'
}

columns="id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT, at DATETIME"
"$tidemark" sql "CREATE DATABASE shop; CREATE TABLE shop.plain ($columns, g DATE);
  CREATE TABLE shop.doubled ($columns, g INT AS (n * 2) STORED);
  CREATE TABLE shop.zoned ($columns, s CHAR(10), g DATE AS (DATE(s)), KEY (g))" >&2
sequence="WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 300)"
for round in warmup 1 2 3; do
  for table in plain doubled zoned; do
    for writer_count in "$@"; do
      commit_count=$((500 + 250 * writer_count))
      echo "round=$round table=$table writers=$writer_count commits_per_s=$(measure_rate \
        "INSERT INTO $table SET n = 1, at = '2027-01-02'" "$writer_count" "$commit_count" "$commit_count")"
    done
    echo "round=$round table=$table rows_per_s=$(measure_rate \
      "INSERT INTO $table (n, at) $sequence SELECT s.n, NOW() FROM s, s other" 1 1 90000)"
  done
done
