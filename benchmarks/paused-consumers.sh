#!/usr/bin/env bash
# Measures how soon three simple consumers catch up after a pause, on a temporary one-shard cluster:
# the README's, a group with default options, and the Python example. Their table has a cascading
# foreign key and gets 1,458 transactions a second, beside a batch job on another table.
#
#   paused-consumers.sh [PAUSE_SECONDS [BATCH_ROWS_PER_SECOND]]     defaults: 60 and 20000
#
#   CHECKOUT   the checkout whose nodes, client, README and example run; default: this one
#   BASE_PORT  the cluster's first port; default 7300
#   PYTHON     an interpreter that has httpx; default /usr/bin/python3
set -euo pipefail

benchmark_directory=$(dirname "${BASH_SOURCE[0]}")
checkout=${CHECKOUT:-$benchmark_directory/..}
tidemark=$checkout/bin/tidemark
data_directory=$(mktemp -d)
export PYTHON=${PYTHON:-/usr/bin/python3} PYTHONPATH=$checkout/client-python

trap '"$tidemark" cluster stop --data-dir "$data_directory" >&2; rm -rf "$data_directory"' EXIT
"$tidemark" cluster start --data-dir "$data_directory" --base-port "${BASE_PORT:-7300}" >&2
awk '/^```/ { is_java = /java/; next } is_java' "$checkout/README.md" >"$data_directory/PrintOrders.java"
"${JAVA_HOME:+$JAVA_HOME/bin/}java" -cp "$("$tidemark" classpath)" \
  "$benchmark_directory/paused-consumers/PausedConsumers.java" \
  "$data_directory/client.json" "${1:-60}" "${2:-20000}" \
  "$data_directory/PrintOrders.java" \
  "$benchmark_directory/paused-consumers/DefaultGroup.java" \
  "$checkout/examples/python/consumer.py"
