#!/usr/bin/env bash
# Usage: traffic.sh CASE...
# Measures each case with 300 consumers on one temporary shard, and prints one line for it.
# A case is single-row, group, http, mixed, or parts of the mixed workload such as cascades,json.
# A suffix such as :60s sets its measured time. run-variant.sh lists the environment variables.
set -euo pipefail
# shellcheck source=benchmarks/temporary-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/temporary-cluster.sh"

run_case() {
  local -a options
  case $1 in
    single-row | mixed) options=(--workload "$1") ;;
    group | http) options=(--workload single-row --consumer-api "$1") ;;
    *) options=(--workload mixed --traffic "$1") ;;
  esac
  "$tidemark" bench --client-config "$TIDEMARK_CLIENT_CONFIG" --json --consumers 300 \
    --warmup 10s --duration "$2" "${options[@]}"
}

run_case single-row 1s >/dev/null # Warms up the nodes.
exit_status=0
for case in "$@"; do
  IFS=: read -r name duration <<<"$case"
  run_case "$name" "${duration:-10s}" | jq -r --arg name "$name" '
    def latencies($title): select(.count > 0) | "\($title) \([.p50, .p99, .max] | map(. * 10 | round / 10) | join("/"))";
    [$name, (.commit_ms | latencies("commit")), (.read_back_ms | latencies("read")),
     (.cold_read_ms | latencies("cold")), (.job_read_back_ms | latencies("jobs")),
     "hits \(.hit_rate * 1000 | round / 10)%", "cores \(.server_cores)", "steal \(.steal_cores)",
     "wrong \(.wrong_count)", .warning] | join(" ")' || exit_status=1
done
exit "$exit_status"
