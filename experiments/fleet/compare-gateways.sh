#!/usr/bin/env bash
# Usage: compare-gateways.sh LINK_RATE MODE...
# Runs one shard and two gateways with TLS, each in a network namespace that sends at most LINK_RATE
# (such as 1760mbit), and measures 300 consumers once per MODE: direct or gateway. Needs root,
# iproute2 and jq. See journal/decisions/fleet.md.
set -euo pipefail
tidemark=$(realpath "$(dirname "$0")/../../bin/tidemark")
link_rate=$1
shift
namespace_prefix=tidemark-$$
work_directory=$(mktemp -d)
declare -ra node_ids=(s0-a s0-b s0-c) gateway_indexes=(4 5)
declare -ri consumer_index=6

remove_hosts() {
  local namespace
  jobs -p | xargs -r kill -KILL
  wait 2>/dev/null || true
  for namespace in switch $(seq "$consumer_index"); do ip netns delete "$namespace_prefix-$namespace"; done
  rm -rf "$work_directory"
}

create_hosts() {
  local switch=$namespace_prefix-switch index host
  ip netns add "$switch"
  ip -n "$switch" link add name bridge0 up type bridge
  for index in $(seq "$consumer_index"); do
    host=$namespace_prefix-$index
    ip netns add "$host"
    ip -n "$switch" link add name "port$index" type veth peer name eth0 netns "$host"
    ip -n "$switch" link set "port$index" master bridge0 up
    ip -n "$host" address add "10.88.0.$index/24" dev eth0
    ip -n "$host" link set eth0 up
    ip -n "$host" link set lo up
    ((index == consumer_index)) ||
      tc -n "$host" qdisc add dev eth0 root tbf rate "$link_rate" burst 256k latency 50ms
  done
}

# Replaces the calling subshell with `tidemark` on host $1, so that a job's pid is the JVM's.
exec_tidemark() { exec ip netns exec "$namespace_prefix-$1" "$tidemark" "${@:2}"; }

start_servers() {
  local index
  echo 10.88.0.{1,2,3} >hosts.txt
  "$tidemark" cluster init --hosts hosts.txt --output-dir cluster --node-data-dir "$PWD/data"
  for index in "${!node_ids[@]}"; do
    exec_tidemark $((index + 1)) node --node-id "${node_ids[index]}" \
      --config "cluster/bundles/${node_ids[index]}/cluster.yaml" &>"node-$index.log" &
  done
  for index in "${gateway_indexes[@]}"; do
    "$tidemark" certificates issue-gateway --host "10.88.0.$index" --output "gateway-$index"
    exec_tidemark "$index" gateway --listen "10.88.0.$index:7400" --certificates "gateway-$index" \
      &>"gateway-$index.log" &
  done
  for _ in {1..60}; do
    (exec_tidemark "$consumer_index" sql --shard 0 'DO 0') 2>/dev/null && return
    sleep 1
  done
  cat ./*.log
  return 1
}

trap remove_hosts EXIT
cd "$work_directory"
export TIDEMARK_CLIENT_CONFIG=$PWD/cluster/client.json TIDEMARK_NODE_JAVA_OPTS='-Xms2g -Xmx2g'
create_hosts
start_servers >&2
cp cluster/client.json cluster/direct.json
jq '.gateways = ($ARGS.positional | map({address: "10.88.0.\(.):7400", tls: true}))' \
  cluster/client.json --args "${gateway_indexes[@]}" >cluster/gateway.json
for mode in "$@"; do
  exec_tidemark "$consumer_index" bench --client-config "cluster/$mode.json" --workload single-row \
    --consumers 300 --keys-only --key-skew 0.6 --orders 20000 --warmup 15s --duration 10s --json |
    jq --compact-output --arg mode "$mode" \
      '{$mode, read_back_ms, commit_ms, read_backs_per_s, wrong_count, server_cores, steal_cores}'
done
