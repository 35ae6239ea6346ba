#!/usr/bin/env bash
# Usage: uncached-reads.sh CASE
# Measures one case of reads that miss the row cache on a temporary shard, and prints one line.
#
#   resume            20 of 60 consumers resume from offsets spread over the warm-up
#   resume-cached     the same with a row cache and a buffer pool that hold everything
#   resume-gateway    like resume, through a gateway with a small heap
#   large, small      uniform keys and cold reads, on data of 8 times the buffer pool or within it
#   large-failover    like large; the primary is killed 3 s into the measurement
#   restart           a replica is killed and started; the line has the p99 of each second
#   restart-gateway   the same for one of two gateways
#   rolling-restart   the same for the command rolling-restart, whose duration is printed first
#
# Environment: BASE_PORT (default 7300), WARMUP_SECONDS (30), and RATE (1458).
set -euo pipefail

case_name=${1:?CASE is missing}
tidemark=$(dirname "$0")/../bin/tidemark
base_port=${BASE_PORT:-7300}
cache=4MiB buffer_pool=32M gateway_count=0 gateway_heap=96m
options=(--consumers 60 --duration 10s)
case $case_name in
  resume*) options+=(--resumed-consumers 20 --orders 200000) ;;&
  resume-cached) cache=256MiB buffer_pool=1G ;;
  resume-gateway) gateway_count=1 ;;
  resume) ;;
  large* | small) options+=(--cold-reads random --cold-read-interval 20) ;;&
  large | large-failover) options+=(--orders 380000) ;;
  small) options+=(--orders 20000) ;;
  restart | restart-gateway | rolling-restart)
    cache=256MiB buffer_pool=1G gateway_heap=2g duration_seconds=30
    [[ $case_name != restart-gateway ]] || gateway_count=2
    [[ $case_name != rolling-restart ]] || duration_seconds=70
    options=(--consumers 150 --duration "${duration_seconds}s" --orders 20000)
    ;;
  *) echo "CASE is $case_name; expected one of those that this script lists" >&2 && exit 2 ;;
esac

data_directory=$(mktemp -d)
export TIDEMARK_CLIENT_CONFIG=$data_directory/client.json

remove_cluster() {
  cat "$data_directory"/gateway-*.pid 2>/dev/null | xargs -r kill || true
  "$tidemark" cluster stop --data-dir "$data_directory" >&2
  rm -rf "$data_directory"
}

start_cluster() {
  "$tidemark" cluster start --data-dir "$data_directory" --base-port "$base_port" >&2
}

start_gateway() {
  TIDEMARK_NODE_JAVA_OPTS=-Xmx$gateway_heap "$tidemark" gateway \
    --listen "127.0.0.1:$((base_port + 20 + $1))" >>"$data_directory/gateway-$1.log" 2>&1 &
  echo $! >"$data_directory/gateway-$1.pid"
}

kill_node() {
  "$tidemark" cluster status --data-dir "$data_directory" --json |
    jq -r --arg role "$1" '[.. | objects | select(.role? == $role)][0] | .pid, .mysql_pid' |
    xargs kill -KILL
}

inject_fault() {
  until grep -qs "Starting the load" "$data_directory/bench.log"; do
    [[ -d $data_directory ]] || return
    sleep 0.1
  done
  sleep $((warmup_seconds + 3))
  case $case_name in
    large-failover) kill_node primary && sleep 8 && start_cluster ;;
    restart) kill_node replica && start_cluster ;;
    rolling-restart) SECONDS=0 && "$tidemark" rolling-restart && echo "rolling-restart took $SECONDS s" ;;
    restart-gateway) kill -KILL "$(<"$data_directory/gateway-1.pid")" && sleep 3 && start_gateway 1 ;;
  esac
}

trap remove_cluster EXIT
start_cluster
"$tidemark" cluster stop --data-dir "$data_directory" >&2
sed -i "/^settings:/d; s/innodb_buffer_pool_size: .*/innodb_buffer_pool_size: $buffer_pool/" \
  "$data_directory/cluster.yaml"
echo "settings: {read: {cache_bytes: $cache}}" >>"$data_directory/cluster.yaml"
start_cluster
for ((index = 1; index <= gateway_count; index++)); do start_gateway "$index"; done
jq --argjson count "$gateway_count" --argjson port "$((base_port + 21))" \
  '.gateways = [range($count) | {address: "127.0.0.1:\($port + .)", tls: false}]' \
  "$TIDEMARK_CLIENT_CONFIG" >"$data_directory/bench-client.json"

warmup_seconds=${WARMUP_SECONDS:-30}
inject_fault >&2 &
"$tidemark" bench --client-config "$data_directory/bench-client.json" --json --key-skew 0 \
  --workload single-row --rate "${RATE:-1458}" --warmup "${warmup_seconds}s" "${options[@]}" \
  2>"$data_directory/bench.log" | jq -r --arg name "$case_name" '
  def latencies($title): select(.count > 0) | "\($title) \([.p50, .p99, .max] | map(round) | join("/"))";
  def rate($name): [.details.server_rates_per_s | to_entries[] | select(.key | startswith($name)).value] | add // 0 | round;
  [$name, (select(.catch_up_ms.count > 0) | "catch-up \(.catch_up_events_per_s | round)/s in \(.catch_up_ms.max | round) ms"),
   (.commit_ms | latencies("commit")), (.read_back_ms | latencies("read")), (.cold_read_ms | latencies("cold")),
   "seconds \(.details.read_back_ms_by_second | map(.p99 | round) | join(","))",
   "queries \(rate("tidemark_read_queries"))/s", "logged \(rate("tidemark_read_replay_loads"))/s",
   "cores \(.server_cores)", "wrong \(.wrong_count)", .warning] | join(" ")' ||
  { tail -n 3 "$data_directory/bench.log" && exit 1; }
wait $!
