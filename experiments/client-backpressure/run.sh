#!/usr/bin/env bash
# Pauses a process whose single I/O thread reads back 70,000 events a second from 48 streams, and
# writes the benchmark's report to stdout. See journal/decisions/client-backpressure.md.
#
# Usage: run.sh CLIENT_CONFIG PAUSE_SECONDS [BENCH_OPTION...]    (a running cluster of 2 shards)
#   CONSUMER_LAUNCHER  the bin/tidemark of the consumers; default: this checkout's
#   CONSUMER_CONFIG    the consumers' client.json, for example with gateways
#   CONSUMER_CORES     the consumers' cores, as for taskset; default: 0,1
#   CONSUMER_COUNT     default: 24
set -euo pipefail
launcher=$(dirname "$0")/../../bin/tidemark
client_config=$1
pause_seconds=$2
coordinator=127.0.0.1:${COORDINATOR_PORT:-12490}

"$launcher" bench --client-config "$client_config" --listen "$coordinator" --workers 2 --json \
  --workload single-row --key-skew 0.6 --orders 50000 --consumers "${CONSUMER_COUNT:-24}" \
  --warmup 2s --duration "$((pause_seconds + 20))s" "${@:3}" &
bench_pid=$!
"$launcher" bench-worker --client-config "$client_config" --coordinator "$coordinator" \
  --role writer >&2 &
writer_pid=$!
taskset -c "${CONSUMER_CORES:-0,1}" "${CONSUMER_LAUNCHER:-$launcher}" bench-worker \
  --client-config "${CONSUMER_CONFIG:-$client_config}" --coordinator "$coordinator" \
  --role consumer --consumer-threads 1 >&2 &
consumer_pid=$!
trap 'kill -KILL "$bench_pid" "$writer_pid" "$consumer_pid" 2>/dev/null || true' EXIT

until grep -qs tidemark-client /proc/"$consumer_pid"/task/*/comm; do
  kill -0 "$consumer_pid"
  sleep 0.2
done
sleep 7
kill -STOP "$consumer_pid"
sleep "$pause_seconds"
kill -CONT "$consumer_pid"
wait "$bench_pid"
