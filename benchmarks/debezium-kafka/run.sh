#!/usr/bin/env bash
# Usage: run.sh MYSQL_DIRECTORY SCRATCH_DIRECTORY ["MEASUREMENT [ARGUMENT...]"]...
# "pipeline tuned consumer_count=300 fetch_wait_ms=20" calls measure_pipeline with those arguments;
# name=value arguments become Java system properties. Without measurements, the default list runs;
# with "-", measurements are read from stdin, one per line.
# Environment: JAVA_HOME (JDK 21+), CPU_LIST (default: all), CONSUMER_JAVA_OPTS.
# Listens on 127.0.0.1:13400-13420. Latencies are printed as p50/p99/p99.9.
# Lists of JVM options, measurement arguments and pids are split into words on purpose.
# shellcheck disable=SC2046,SC2086,SC2206
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")
mysql_directory=$(realpath "$1")
mkdir -p "$2"
scratch_directory=$(realpath "$2")
shift 2
run_directory=$(mktemp -d "$scratch_directory/run.XXXX")
cpu_list=${CPU_LIST:-0-$(($(nproc) - 1))}
taskset -cp "$cpu_list" $$ >>"$run_directory/setup.log"
java_command=("$JAVA_HOME/bin/java" -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -XX:ParallelGCThreads=4 -Xms512m -Xmx512m
  -Dorg.slf4j.simpleLogger.defaultLogLevel=warn
  -cp "$scratch_directory/build/classes:$scratch_directory/build/dependency/*")
declare -A profiles=(
  [default]="-Dformat=json"
  [tuned]="-Dformat=compact -Ddebezium.poll.interval.ms=1")
mysql_pids=""
kafka_pid=""

stop_processes() {
  kill -9 $(jobs -p) 2>>"$run_directory/setup.log" || true
  wait 2>>"$run_directory/setup.log"
  rm -rf "$run_directory"/{primary,replica1,replica2,kafka}
}
trap stop_processes EXIT

wait_until() {
  for _ in {1..300}; do "$@" &>>"$run_directory/setup.log" && return; sleep 0.2; done
  echo "timeout after 60 s waiting for: $*" >&2
  return 1
}

run_sql() { "$mysql_directory/bin/mysql" --no-defaults -h127.0.0.1 -P"$1" -uroot -N -e "$2"; }

get_start_ns() { "${java_command[@]}" -Xms32m baseline.Support "$1"; }

# The statements that follow would otherwise change another server on one of these ports.
check_ports() {
  local listeners
  listeners=$(ss --no-header --listening --tcp --numeric 'sport >= :13400 and sport <= :13420')
  [[ -z $listeners ]] || { echo "ports 13400 to 13420 must be free, but these are in use: $listeners" >&2; return 1; }
}

# The tuning matches a node's (MysqlOptions), so that the comparison measures the pipelines.
start_shard() {
  check_ports
  local names=(primary replica1 replica2) index
  local mysqld=("$mysql_directory/bin/mysqld" --no-defaults --user="$(id -un)" --basedir="$mysql_directory")
  for index in 0 1 2; do
    "${mysqld[@]}" --initialize-insecure --datadir="$run_directory/${names[index]}" &>>"$run_directory/setup.log" &
  done
  wait
  for index in 0 1 2; do
    "${mysqld[@]}" --datadir="$run_directory/${names[index]}" --socket=mysql.sock --mysqlx=OFF \
      --bind-address=127.0.0.1 --port=$((13400 + index)) --server-id=$((index + 1)) --max-connections=1000 \
      --gtid-mode=ON --enforce-gtid-consistency=ON --binlog-format=ROW --binlog-row-image=FULL \
      --sync-binlog=1 --innodb-flush-log-at-trx-commit=1 --innodb-buffer-pool-size=2G --innodb-redo-log-capacity=1G \
      --performance-schema=OFF --innodb-log-writer-threads=OFF --log-replica-updates=OFF --sync-source-info=0 \
      --replica-parallel-workers=16 --replica-preserve-commit-order=ON \
      --plugin-load-add='semisync_source.so;semisync_replica.so' --rpl-semi-sync-source-wait-point=AFTER_SYNC \
      --rpl-semi-sync-source-enabled=$((index == 0)) --rpl-semi-sync-replica-enabled=$((index > 0)) \
      &>"$run_directory/${names[index]}.log" &
    mysql_pids+="${mysql_pids:+,}${names[index]}:$!"
  done
  for index in 0 1 2; do wait_until run_sql $((13400 + index)) "SELECT 1"; done
  for index in 1 2; do
    run_sql $((13400 + index)) "CHANGE REPLICATION SOURCE TO SOURCE_HOST='127.0.0.1', SOURCE_PORT=13400,
      SOURCE_USER='root', SOURCE_AUTO_POSITION=1; START REPLICA"
  done
  run_sql 13400 "CREATE DATABASE shop; USE shop;
    CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, version BIGINT NOT NULL DEFAULT 1,
      sent_ns BIGINT NOT NULL, customer_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL DEFAULT 1999,
      quantity INT NOT NULL DEFAULT 1, status VARCHAR(16) NOT NULL DEFAULT 'confirmed',
      currency CHAR(3) NOT NULL DEFAULT 'USD', created_at DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6),
      email VARCHAR(60) NOT NULL DEFAULT '$(printf %032d 0)', address VARCHAR(120) NOT NULL DEFAULT '$(printf %080d 0)',
      note VARCHAR(200) NOT NULL DEFAULT '$(printf %0100d 0)');
    SET cte_max_recursion_depth = 200000;
    INSERT INTO orders (id, sent_ns, customer_id)
      WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 200000) SELECT id, 0, id FROM ids"
}

wait_for_replicas() {
  local gtid_set port
  gtid_set=$(run_sql 13400 "SELECT @@global.gtid_executed")
  for port in 13401 13402; do
    [[ $(run_sql $port "SELECT WAIT_FOR_EXECUTED_GTID_SET('$gtid_set', 300)") == 0 ]]
  done
}

start_kafka() {
  local config_file=$run_directory/kafka.properties
  printf '%s\n' process.roles=broker,controller node.id=1 controller.quorum.voters=1@127.0.0.1:13411 \
    listeners=PLAINTEXT://127.0.0.1:13410,CONTROLLER://127.0.0.1:13411 controller.listener.names=CONTROLLER \
    "log.dirs=$run_directory/kafka" offsets.topic.replication.factor=1 offsets.topic.num.partitions=4 \
    group.initial.rebalance.delay.ms=0 num.network.threads=6 >"$config_file"
  "${java_command[@]}" kafka.tools.StorageTool format -t MkU3OEVBNTcwNTJENDM2Qg -c "$config_file" \
    &>>"$run_directory/setup.log"
  "${java_command[@]}" -Xms1g -Xmx1g kafka.Kafka "$config_file" &>"$run_directory/kafka.log" &
  kafka_pid=$!
  sleep 5
}

# Arguments: 0|1 PORT... Sets sync_binlog and innodb_flush_log_at_trx_commit on each server.
set_fsync() {
  local port
  for port in "${@:2}"; do run_sql "$port" "SET GLOBAL sync_binlog = $1, GLOBAL innodb_flush_log_at_trx_commit = $1"; done
}

# Arguments: replicas|all MEASUREMENT [ARGUMENT...]. Disables the per-commit fsync for one measurement.
measure_without_fsync() {
  local ports=(13401 13402)
  [[ $1 == replicas ]] || ports+=(13400)
  set_fsync 0 "${ports[@]}"
  "measure_$2" "${@:3}"
  set_fsync 1 "${ports[@]}"
}

# Arguments: WORKER_COUNT. Sets replica_parallel_workers for all later measurements.
measure_with_workers() {
  local port
  for port in 13401 13402; do run_sql $port "STOP REPLICA; SET GLOBAL replica_parallel_workers = $1; START REPLICA"; done
}

# Arguments: PROFILE consumer_count=N [fetch_wait_ms=N] [pause_ms=N] [read_delay_ms=N] [linger_ms=N]
# [optimistic=true] [format=json]
measure_pipeline() {
  [[ $kafka_pid ]] || start_kafka
  local state_directory capture_pid consumers_pid profile=$1
  shift
  state_directory=$(mktemp -d "$run_directory/pipeline-XXXX")
  local command=("${java_command[@]}" ${profiles[$profile]} "${@/#/-D}" -Dstart_ns="$(get_start_ns 31)"
    -Dstate_directory="$state_directory" -Dtopic="${state_directory##*/}")
  "${command[@]}" baseline.Capture 2>"$state_directory/capture.log" &
  capture_pid=$!
  "${command[@]}" -Xms3g -Xmx3g ${CONSUMER_JAVA_OPTS:-} baseline.Consumers 2>"$state_directory/consumers.log" &
  consumers_pid=$!
  "${command[@]}" -Dpids="$mysql_pids,debezium:$capture_pid,kafka:$kafka_pid,consumers:$consumers_pid" baseline.Writer
  wait $capture_pid
  wait $consumers_pid
}

measure_mysql() {
  "${java_command[@]}" "${@/#/-D}" -Dstart_ns="$(get_start_ns 6)" -Dpids="$mysql_pids" baseline.Writer
}

# Arguments: PROFILE. Stores the offset from which measure_backlog resumes.
measure_debezium() {
  rm -rf "$run_directory/debezium"
  mkdir "$run_directory/debezium"
  local command=("${java_command[@]}" ${profiles[$1]} -Dstart_ns="$(get_start_ns 14)")
  "${command[@]}" -Dstate_directory="$run_directory/debezium" baseline.Capture 2>>"$run_directory/capture.log" &
  "${command[@]}" -Dpids="$mysql_pids,debezium:$!" baseline.Writer
  wait $!
}

# Requires a preceding measure_debezium and must run last: it stops replication and disables fsync
# on the primary to generate the backlog of single-row transactions quickly.
measure_backlog() {
  local port options state_directory
  run_sql 13400 "SET GLOBAL rpl_semi_sync_source_enabled = 0"
  set_fsync 0 13400
  for port in 13401 13402; do run_sql $port "STOP REPLICA"; done
  measure_mysql rate=80000 uniform_keys=true duration_s=20
  for options in "${profiles[default]}" "${profiles[tuned]}"; do
    state_directory=$(mktemp -d "$run_directory/backlog-XXXX")
    cp "$run_directory"/debezium/* "$state_directory"
    echo "options: $options"
    "${java_command[@]}" -Xms2g -Xmx2g $options -Dbacklog=true -Dstate_directory="$state_directory" baseline.Capture \
      2>>"$run_directory/capture.log"
  done
}

# Arguments: batch_size=N [gtid_wait=true] [connection_count=N]. Pins replica1 to one CPU to saturate it.
measure_reads() {
  local replica_pid=${mysql_pids#*replica1:}
  taskset -acp "${cpu_list%%[-,]*}" "${replica_pid%%,*}" &>>"$run_directory/setup.log" || true
  "${java_command[@]}" "${@/#/-D}" -Dstart_ns="$(get_start_ns 3)" -Dpids="$mysql_pids" baseline.Reader
  taskset -acp "$cpu_list" "${replica_pid%%,*}" &>>"$run_directory/setup.log" || true
}

(($#)) || set -- mysql "pipeline "{default,tuned}" consumer_count="{1,30,100,300} \
  "pipeline tuned consumer_count=300 fetch_wait_ms="{20,"50 read_delay_ms=25","25 read_delay_ms=10 optimistic=true"} \
  "pipeline tuned consumer_count=300 fetch_wait_ms=200 read_delay_ms=50 debezium.poll.interval.ms=20" \
  "with_workers 1" "without_fsync replicas pipeline tuned consumer_count=300 fetch_wait_ms=20 optimistic=true" \
  "with_workers 16" "reads connection_count=16 batch_size="{1,"1 gtid_wait=true",8,32,128} \
  "debezium "{default,tuned} backlog
mvn -q -B -f "$source_directory/pom.xml" -Doutput.directory="$scratch_directory/build" \
  compile dependency:copy-dependencies &>"$run_directory/build.log" || { cat "$run_directory/build.log"; exit 1; }
start_shard
while read -r -u 3 measurement; do
  wait_for_replicas
  echo "== $(date +%T) $measurement"
  measure_$measurement
  run_sql 13400 "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source_no_tx'"
done 3< <(if [[ $1 == - ]]; then cat; else printf '%s\n' "$@"; fi)
