#!/usr/bin/env bash
# Measures hedge delays beside 252 ordinary consumers, first undisturbed and then with one
# replica's MySQL paused for 100 ms each second. See journal/decisions/client-routing.md.
set -euo pipefail
cd "$(dirname "$0")/../.."

data_directory=$(mktemp -d)
export TIDEMARK_CLIENT_CONFIG=$data_directory/client.json
trap 'bin/tidemark cluster stop --data-dir "$data_directory" >/dev/null; rm -rf "$data_directory"' EXIT
bin/tidemark cluster start --data-dir "$data_directory" --base-port "${1:-12500}" >/dev/null
mysql_pid=$(bin/tidemark cluster status --data-dir "$data_directory" --json | python3 -c '
import json, sys
nodes = json.load(sys.stdin)["shards"][0]["nodes"]
print(next(node["mysql_pid"] for node in nodes if node["role"] == "replica"))')

measure_reads() {
  java -cp "$(bin/tidemark classpath)" experiments/client-routing/HedgedReads.java \
    "$TIDEMARK_CLIENT_CONFIG" "$1" 10
}

bin/tidemark bench --client-config "$TIDEMARK_CLIENT_CONFIG" --workload single-row \
  --consumers 252 --warmup 5s --duration 35s >/dev/null &
bench_pid=$!
echo "undisturbed"
measure_reads 12
echo "paused"
measure_reads 4 &
measurement_pid=$!
while kill -0 "$measurement_pid" 2>/dev/null; do
  kill -STOP "$mysql_pid"
  sleep 0.1
  kill -CONT "$mysql_pid"
  sleep 0.9
done
wait "$measurement_pid"
wait "$bench_pid"
