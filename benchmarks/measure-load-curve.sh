#!/usr/bin/env bash
# Usage: measure-load-curve.sh CLIENT_CONFIG CONSUMER_COUNT...
# Prints read-back latency against load as CSV, for a running cluster at 1,458 tx/s. Requires jq.
# load-curve.gnuplot draws the result.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 CLIENT_CONFIG CONSUMER_COUNT..." >&2; exit 2; }

echo consumers,read_backs_per_s,p50_ms,p99_ms,p999_ms,server_cores,steal_cores
for consumer_count in "${@:2}"; do
  "$(dirname "$0")/../bin/tidemark" bench --client-config "$1" --workload single-row --json \
    --consumers "$consumer_count" --duration 10s |
    jq -r '[.settings.consumer_count, .read_backs_per_s, (.read_back_ms | .p50, .p99, .p999),
      .server_cores, .steal_cores] | @csv'
done
