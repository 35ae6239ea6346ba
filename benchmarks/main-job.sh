#!/usr/bin/env bash
# Usage: main-job.sh ROUTE... [-- BENCH_OPTION...]
# Measures 1,458 single-row transactions a second with 300 consumers on one temporary shard, and
# prints one line for each ROUTE: replicas, or gateways for three gateways with TLS.
# Latencies are p50/p99 in ms, and then the p99 of each second.
# The cores include the gateways'. The bytes are the TCP payload of the consumers' sockets.
#
#   NODE_CHECKOUT   the checkout whose servers and load generator run; default: this one
#   WARMUP_SECONDS  default 20
#
# run-variant.sh lists the other environment variables. Requires jq and iproute2.
set -euo pipefail
routes=()
while (($#)) && [[ $1 != -- ]]; do
  [[ $1 == @(replicas|gateways) ]] || { echo "ROUTE is $1; expected replicas or gateways" >&2 && exit 2; }
  routes+=("$1")
  shift
done
((${#routes[@]})) || { echo "usage: $0 ROUTE... [-- BENCH_OPTION...]" >&2 && exit 2; }
bench_options=("${@:2}")
# shellcheck source=benchmarks/temporary-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/temporary-cluster.sh"
trap 'jobs -p | xargs -r kill; wait; remove_cluster' EXIT

declare -ri base_port=${BASE_PORT:-7300} warmup_seconds=${WARMUP_SECONDS:-20}
declare -ri duration_seconds=15 sample_seconds=12
declare -ra gateway_ports=($((base_port + 20)) $((base_port + 21)) $((base_port + 22)))
gateway_pids=()

start_gateways() {
  local port
  "$node_tidemark" certificates issue-gateway --host 127.0.0.1 --output "$data_directory/gateway" >&2
  for port in "${gateway_ports[@]}"; do
    TIDEMARK_NODE_JAVA_OPTS="-Xmx2g ${TIDEMARK_NODE_JAVA_OPTS:-}" "$node_tidemark" gateway \
      --listen "127.0.0.1:$port" --certificates "$data_directory/gateway" &>"$data_directory/gateway-$port.log" &
    gateway_pids+=($!)
  done
  jq '.gateways = [$ARGS.positional[] | {address: "127.0.0.1:\(.)", tls: true}]' \
    "$TIDEMARK_CLIENT_CONFIG" --args "${gateway_ports[@]}" >"$data_directory/gateways.json"
  sleep 4
}

stop_gateways() {
  kill "${gateway_pids[@]}"
  wait "${gateway_pids[@]}" || true # The status is that of SIGTERM.
  gateway_pids=()
}

# Prints, as a JSON array, the time, the gateways' CPU seconds, and the bytes that process $1 has
# exchanged with the binary ports of the nodes and gateways.
read_counters() {
  local condition pid cpu_ticks=0 byte_count
  condition=$(printf ' or dport = :%d' $((base_port + 2)) $((base_port + 7)) $((base_port + 12)) "${gateway_ports[@]}")
  local -r time_seconds=$EPOCHREALTIME
  byte_count=$(ss -tinpHO "${condition# or }" | grep "pid=$1," | grep -oE 'bytes_(received|sent):[0-9]+' |
    awk -F: '{ sum += $2 } END { printf "%.0f", sum }')
  for pid in "${gateway_pids[@]}"; do
    cpu_ticks=$((cpu_ticks + $(awk '{ print $14 + $15 }' "/proc/$pid/stat")))
  done
  jq -cn "[$time_seconds, $cpu_ticks / $(getconf CLK_TCK), $byte_count]"
}

# Arguments: ROUTE CLIENT_CONFIG
measure_route() {
  local -r log_file=$data_directory/bench.log report_file=$data_directory/report.json
  local first_counters last_counters
  : >"$log_file"
  "$node_tidemark" bench --client-config "$2" --json --workload single-row --rate 1458 --consumers 300 \
    --warmup "${warmup_seconds}s" --duration "${duration_seconds}s" "${bench_options[@]}" \
    >"$report_file" 2>>"$log_file" &
  local -r bench_pid=$!
  until grep -q "Starting the load" "$log_file"; do
    kill -0 "$bench_pid" || { cat "$log_file" >&2 && return 1; }
    sleep 0.1
  done
  sleep $((warmup_seconds + 2))
  first_counters=$(read_counters "$bench_pid")
  sleep "$sample_seconds"
  last_counters=$(read_counters "$bench_pid")
  wait "$bench_pid" || { tail -n 5 "$log_file" >&2 && jq -c '.counts, .violations' "$report_file" && return 1; }
  jq -r --arg route "$1" --argjson first "$first_counters" --argjson last "$last_counters" '
    def round_value: . * 100 | round / 100;
    def list_p99s: map(.p99 | round) | join(",");
    def compute_rate($index): ($last[$index] - $first[$index]) / ($last[0] - $first[0]);
    [$route, "read \(.read_back_ms.p50 | round_value)/\(.read_back_ms.p99 | round_value)",
     "commit \(.commit_ms.p50 | round_value)/\(.commit_ms.p99 | round_value)", "cores \(.server_cores + compute_rate(1) | round_value)",
     "(\(.cores_by_role + {gateways: compute_rate(1)} | to_entries | map("\(.key) \(.value | round_value)") | join(", ")))",
     "bytes \(compute_rate(2) / .read_backs_per_s | round)", "read-backs \(.read_backs_per_s | round)/s",
     "steal \(.steal_cores)", "wrong \(.wrong_count)", "failed \(.counts.failed_reads)",
     "read by second \(.details.read_back_ms_by_second | list_p99s)",
     "commit by second \(.details.commit_ms_by_second | list_p99s)", .warning] | join(" ")' "$report_file"
}

for route in "${routes[@]}"; do
  if [[ $route == gateways ]]; then
    start_gateways
    measure_route gateways "$data_directory/gateways.json"
    stop_gateways
  else
    measure_route replicas "$TIDEMARK_CLIENT_CONFIG"
  fi
done
