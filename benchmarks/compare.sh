#!/usr/bin/env bash
# Usage: compare.sh MYSQL_DIRECTORY [ROUND_COUNT]
# Runs one shard at 1,458 tx/s with 300 consumers, alternately on Tidemark and on the best known
# configuration of Debezium and Kafka. MYSQL_DIRECTORY must have 8.4, whose applier can run without
# workers, as a node's does. Only the primary still fsyncs, because it has no other durable record.
# JAVA_HOME must name JDK 21 or later, which both then use.
set -euo pipefail
(($# >= 1)) || { echo "usage: $0 MYSQL_DIRECTORY [ROUND_COUNT]" >&2; exit 2; }
benchmark_directory=$(dirname "$(realpath "$0")")
mysql_directory=$1
round_count=${2:-3}
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
# The collector of Tidemark's load generator; see conf/jvm.options.
export CONSUMER_JAVA_OPTS='-XX:+UseZGC -XX:ZCollectionIntervalMinor=1 -XX:MetaspaceSize=128m'

for ((round = 1; round <= round_count; round++)); do
  echo "== Tidemark"
  TIDEMARK_MYSQL_HOME=$mysql_directory WARMUP_SECONDS=30 "$benchmark_directory/main-job.sh" replicas
  "$benchmark_directory/debezium-kafka/run.sh" "$mysql_directory" "$scratch_directory" mysql \
    "with_workers 0" \
    "without_fsync replicas pipeline tuned consumer_count=300 fetch_wait_ms=20 optimistic=true"
done
