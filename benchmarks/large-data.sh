#!/usr/bin/env bash
# Measures failover and maintenance of one local shard whose table is three times its buffer pool.
# Closed-loop writers update random rows as fast as the shard allows, and a consumer checks every event
# and reads its row back. The script builds the project first, and prints one line per phase last.
#
# Usage: large-data.sh [PHASE...]
#   native           the same load on native semi-synchronous replication
#   steady           20 s without an operation
#   backup, rolling-restart, replace-node, kill-primary
#
#   applied_per_s    transactions that the most current replica applied
#   max_pause_ms     the longest time without a commit
#   max_lag_ms       the highest lag of the most current replica
#
# Environment: BUFFER_POOL_MIB (default 64), WRITER_COUNT (default 128), MAVEN_OPTIONS.
set -euo pipefail

cd "$(dirname "$(realpath "$0")")/.."
(($#)) || set -- native steady backup rolling-restart replace-node kill-primary
result_file=integration-tests/target/large-data.txt
read -ra maven_options <<<"${MAVEN_OPTIONS:-}"

rm -f "$result_file"
trap '[[ ! -f $result_file ]] || cat "$result_file"' EXIT
mvn --batch-mode --quiet "${maven_options[@]}" -Dquick -pl integration-tests -am verify -Dtest=None \
  -Dit.test=LargeDataBenchmark -Dit.forkCount=1 -Dbenchmark.phases="$*" \
  -Dbenchmark.buffer.pool.mib="${BUFFER_POOL_MIB:-64}" -Dbenchmark.writers="${WRITER_COUNT:-128}" >&2
