#!/usr/bin/env bash
# Upgrades a local shard one node at a time under load from clients of both versions. Each mix of
# versions goes through switchovers, a failover and a lost disk. Fails if stored data has changed.
# Usage: check-upgrade.sh OLD_LAUNCHER NEW_LAUNCHER OUTPUT_DIRECTORY [BASE_PORT] [LOAD_DURATION]
set -euo pipefail

declare -r old_launcher=$1 new_launcher=$2 output_directory=$3
declare -r base_port=${4:-7100} load_duration=${5:-5m}
declare -r cluster_directory=$output_directory/cluster
declare -a bench_pids=()
export TIDEMARK_CLIENT_CONFIG=$cluster_directory/client.json

stop_processes() {
  jobs -pr | xargs -r kill
  "$new_launcher" cluster stop --data-dir "$cluster_directory"
}

get_status_field() {
  "$new_launcher" status --json | jq -r ".shards[0].nodes[] | select(.id == \"$1\") | .$2"
}

wait_until_healthy() {
  local -i deadline=$((SECONDS + 120))
  until "$new_launcher" status --json 2>/dev/null |
    jq -e '[.shards[0].nodes[].role] | sort == ["primary", "replica", "replica"]' >/dev/null; do
    ((SECONDS < deadline))
  done
}

# Ends node $1 with signal $2.
end_node() {
  local node_pid mysql_pid
  node_pid=$(get_status_field "$1" pid)
  mysql_pid=$(get_status_field "$1" mysql_pid)
  kill "-$2" "$node_pid"
  while ps -o state= -p "$node_pid,$mysql_pid" | grep -qv Z; do sleep 0.1; done
}

start_with_new_version() {
  "$new_launcher" cluster start --data-dir "$cluster_directory" >/dev/null
  wait_until_healthy
}

# Prints what node $2 has stored since before the load, as launcher $1 sees it.
print_stored_state() {
  local node_config=$output_directory/node.json
  jq ".shards[0].nodes |= map(select(.id == \"$2\"))" "$output_directory/service.json" >"$node_config"
  "$1" tail --client-config "$node_config" --from earliest --limit 1002
  "$1" read --client-config "$node_config" --token "$token" --table shop.orders --key 7 | jq -c .rows
  "$1" sql --node-id "$2" "SELECT * FROM shop.orders"
  "$1" groups list --json | jq -c '[.. | .offset? // empty]'
}

mkdir -p "$output_directory"
trap stop_processes EXIT
"$old_launcher" cluster start --data-dir "$cluster_directory" --base-port "$base_port" >/dev/null
wait_until_healthy
"$old_launcher" sql "CREATE DATABASE shop;
  CREATE TABLE shop.orders (id INT PRIMARY KEY, note TEXT, total DECIMAL(9, 2), items JSON, paid DATETIME(6));
  INSERT INTO shop.orders WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 1000)
  SELECT id, CONCAT('é', id), id / 4, JSON_ARRAY(id), NOW(6) FROM n"
"$old_launcher" keys create service --table 'shop.*' --output "$output_directory/service.json" >/dev/null
token=$("$old_launcher" tail --from earliest --limit 1002 | tail -n 1 | jq -r .token)
"$old_launcher" groups reset dispatch --to "$token"
print_stored_state "$old_launcher" s0-a >"$output_directory/expected.txt"

for version in old new; do
  launcher_variable=${version}_launcher
  "${!launcher_variable}" bench --client-config "$TIDEMARK_CLIENT_CONFIG" --rate 100 --consumers 3 \
    --duration "$load_duration" --json >"$output_directory/bench-$version.json" \
    2>"$output_directory/bench-$version.log" &
  bench_pids+=($!)
  # The first marker follows the creation of the benchmark's tables.
  { "$new_launcher" tail || true; } | grep -q '"op":"c".*"table":"markers"'
done

for node_id in s0-c s0-b s0-a; do
  echo "Upgrading $node_id after $SECONDS s"
  end_node "$node_id" TERM
  start_with_new_version
  if grep cloning "$cluster_directory/logs/$node_id.log"; then exit 1; fi
  print_stored_state "$new_launcher" "$node_id" | cmp - "$output_directory/expected.txt"
  for primary_id in s0-a s0-b s0-c "$node_id"; do
    "$new_launcher" switchover --shard 0 --to "$primary_id"
    wait_until_healthy
  done
  end_node "$node_id" KILL
  rm -r "$cluster_directory/data/$node_id"
  start_with_new_version
  print_stored_state "$old_launcher" "$node_id" | cmp - "$output_directory/expected.txt"
done

if grep -q Draining "$output_directory/bench-old.log"; then
  echo "The load ended before the upgrade; raise LOAD_DURATION above $load_duration" >&2
  exit 1
fi
echo "Upgraded all nodes after $SECONDS s"
for pid in "${bench_pids[@]}"; do wait "$pid"; done
echo "The upgrade changed no stored data and caused no wrong answer"
