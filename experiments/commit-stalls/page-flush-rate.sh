#!/usr/bin/env bash
# Prints InnoDB's page writes per second under about 1,458 tx/s, and then the time of a crash
# recovery; see journal/decisions/commit-stalls.md.
# Usage: page-flush-rate.sh MYSQL_HOME MINUTE_COUNT [MYSQLD_OPTION...]
set -euo pipefail
mysql_home=$1
minute_count=$2
directory=$(mktemp -d)
server=("$mysql_home/bin/mysqld" --no-defaults --user="$(id -un)" --datadir="$directory/data"
  --log-error="$directory/log" --socket="$directory/socket" --skip-networking --loose-mysqlx=OFF
  --skip-log-bin --performance-schema=OFF --innodb-buffer-pool-size=1G --innodb-use-native-aio=OFF
  --innodb-flush-log-at-trx-commit=0 --innodb-log-writer-threads=OFF "${@:3}")
trap 'kill -9 "${server_pid:-}" || true; rm -rf "$directory"' EXIT

run_sql() {
  "$mysql_home/bin/mysql" --no-defaults --user=root --socket="$directory/socket" \
    --skip-column-names --delimiter=// --execute="$1"
}

start_server() {
  local start_ns
  start_ns=$(date +%s%N)
  "${server[@]}" &
  server_pid=$!
  until run_sql 'DO 0' 2>/dev/null; do sleep 0.1; done
  echo "start_ms=$((($(date +%s%N) - start_ns) / 10 ** 6)) disk_mib=$(du -sm "$directory" | cut -f1)"
}

read_status() { run_sql "SHOW GLOBAL STATUS LIKE '$1'" | cut -f2; }

"${server[@]}" --initialize-insecure
start_server
run_sql "CREATE DATABASE shop// USE shop// SET cte_max_recursion_depth = 200000//
  CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARBINARY(272))//
  INSERT INTO orders WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids
    WHERE id < 200000) SELECT id, RANDOM_BYTES(272) FROM ids//
  CREATE PROCEDURE write_orders() BEGIN
    DECLARE order_id, write_count BIGINT DEFAULT 0;
    DECLARE start_s DOUBLE DEFAULT UNIX_TIMESTAMP(SYSDATE(6));
    LOOP
      SET order_id = 1 + FLOOR(POW(200000, RAND())) * 7919 % 200000, write_count = write_count + 1;
      IF write_count % 5 = 0 THEN INSERT INTO orders (note) VALUES (RANDOM_BYTES(272));
      ELSE UPDATE orders SET note = RANDOM_BYTES(272) WHERE id = order_id; END IF;
      IF write_count % 50 = 0 THEN
        DO SLEEP(GREATEST(0, start_s + write_count / 1458 - UNIX_TIMESTAMP(SYSDATE(6))));
      END IF;
    END LOOP;
  END"
run_sql 'CALL shop.write_orders()' 2>/dev/null &
for ((minute = 1; minute <= minute_count; minute++)); do
  page_count=$(read_status Innodb_pages_written)
  sleep 60
  echo "minute=$minute pages_per_s=$((($(read_status Innodb_pages_written) - page_count) / 60))" \
    "redo_mib=$(($(read_status Innodb_redo_log_logical_size) >> 20))"
done
kill -9 "$server_pid"
wait "$server_pid" 2>/dev/null || true
start_server
