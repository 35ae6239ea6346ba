#!/usr/bin/env bash
# Compares the maximum commit rate of one Tidemark shard with native semi-synchronous replication.
# Usage: commit-rate.sh MYSQL_HOME [WRITER_COUNT...]
# Closed-loop writers insert one 280-byte row per transaction. Both systems run three servers on this
# machine. Native replicas get their fastest settings: no binlog and no fsync.
# Environment: BASE_PORT (default 13500; 23 ports), TRANSACTIONS_PER_WRITER (default 1000).
set -euo pipefail

export TIDEMARK_MYSQL_HOME=${1:?usage: commit-rate.sh MYSQL_HOME [WRITER_COUNT...]}
shift
(($#)) || set -- 1 32 256
base_port=${BASE_PORT:-13500}
tidemark=$(dirname "$(realpath "$0")")/../bin/tidemark
directory=$(mktemp -d)
declare -A ports=(
  [tidemark]="$base_port $((base_port + 5)) $((base_port + 10))"
  [native]="$((base_port + 20)) $((base_port + 21)) $((base_port + 22))")

stop_servers() {
  jobs -p | xargs -r kill -9
  wait 2>/dev/null
  "$tidemark" cluster stop --data-dir "$directory/cluster" >&2
  rm -rf "$directory"
}
trap stop_servers EXIT

# Arguments: SYSTEM PROGRAM PORT [OPTION...]
run_client() {
  "$TIDEMARK_MYSQL_HOME/bin/$2" --defaults-file="$directory/$1.cnf" --host=127.0.0.1 --port="$3" \
    --ssl-mode=DISABLED --get-server-public-key "${@:4}"
}

# Arguments: SYSTEM PORT SQL
run_sql() { run_client "$1" mysql "$2" --skip-column-names --execute="$3"; }

start_tidemark() {
  "$tidemark" cluster start --data-dir "$directory/cluster" --base-port "$base_port" >&2
  echo '[client]' >"$directory/tidemark.cnf"
  sed -nE 's/.*"(user|password)" *: *(".*").*/\1=\2/p' "$directory/cluster/client.json" \
    >>"$directory/tidemark.cnf"
}

start_native() {
  local primary_port=${ports[native]%% *} port options
  printf '[client]\nuser=root\n' >"$directory/native.cnf"
  for port in ${ports[native]}; do
    options=(--no-defaults --user="$(id -un)" --datadir="$directory/$port" --log-error="$directory/$port.log")
    "$TIDEMARK_MYSQL_HOME/bin/mysqld" "${options[@]}" --initialize-insecure
    "$TIDEMARK_MYSQL_HOME/bin/mysqld" "${options[@]}" --bind-address=127.0.0.1 --port="$port" \
      --server-id="$port" --socket= --mysqlx=OFF --max-connections=1000 --performance-schema=OFF \
      --gtid-mode=ON --enforce-gtid-consistency=ON --log-replica-updates=OFF \
      --innodb-buffer-pool-size=1G --innodb-redo-log-capacity=1G \
      --innodb-flush-log-at-trx-commit=$((port == primary_port)) \
      --plugin-load-add='semisync_source.so;semisync_replica.so' \
      --rpl-semi-sync-source-enabled=$((port == primary_port)) \
      --rpl-semi-sync-replica-enabled=$((port != primary_port)) &
    until run_sql native "$port" 'DO 0' 2>/dev/null; do
      kill -0 $!
      sleep 0.2
    done
    ((port == primary_port)) || run_sql native "$port" "CHANGE REPLICATION SOURCE TO
      SOURCE_HOST = '127.0.0.1', SOURCE_PORT = $primary_port, SOURCE_USER = 'root',
      SOURCE_AUTO_POSITION = 1, GTID_ONLY = 1, REQUIRE_ROW_FORMAT = 1; START REPLICA"
  done
}

# Arguments: SYSTEM WRITER_COUNT. applied_per_s includes the time that the replicas need to catch up.
measure_rate() {
  local primary_port=${ports[$1]%% *} count=$(($2 * ${TRANSACTIONS_PER_WRITER:-1000}))
  local start_ns committed_ns applied_ns executed port
  run_sql "$1" "$primary_port" "DROP DATABASE IF EXISTS shop; CREATE DATABASE shop;
    CREATE TABLE shop.orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARBINARY(272))"
  start_ns=$(date +%s%N)
  run_client "$1" mysqlslap "$primary_port" --silent --create-schema=shop --concurrency="$2" \
    --number-of-queries="$count" --query="INSERT INTO orders (note) VALUES (RANDOM_BYTES(272))"
  committed_ns=$(date +%s%N)
  executed=$(run_sql "$1" "$primary_port" "SELECT REPLACE(@@gtid_executed, '\n', '')")
  for port in ${ports[$1]}; do
    run_sql "$1" "$port" "DO WAIT_FOR_EXECUTED_GTID_SET('$executed', 300)"
  done
  applied_ns=$(date +%s%N)
  for port in ${ports[$1]}; do
    if [[ $(run_sql "$1" "$port" 'SELECT COUNT(*) FROM shop.orders') != "$count" ]]; then
      echo "the server on port $port does not have the expected $count rows" >&2
      return 1
    fi
  done
  echo "$1 writers=$2 commits_per_s=$((count * 10 ** 9 / (committed_ns - start_ns)))" \
    "applied_per_s=$((count * 10 ** 9 / (applied_ns - start_ns)))"
}

start_tidemark
start_native
for system in native tidemark; do
  measure_rate "$system" 64 >/dev/null # Warm-up.
done
for writer_count in "$@"; do
  for system in native tidemark; do
    measure_rate "$system" "$writer_count"
  done
done
