#!/usr/bin/env bash
# Runs `tidemark bench` with the given arguments on a temporary one-shard cluster.
#
#   SETTINGS                 the settings section as YAML, such as '{binary: {thread_count: 2}}'
#   DDL_INTERVAL             seconds between DDL statements, each of which clears the row caches
#   BASE_PORT                the cluster's first port; default 7300
#   TIDEMARK_NODE_JAVA_OPTS  JVM options of the nodes
set -euo pipefail

tidemark=$(dirname "${BASH_SOURCE[0]}")/../bin/tidemark
data_directory=$(mktemp -d)
export TIDEMARK_CLIENT_CONFIG=$data_directory/client.json
ddl_pid=

remove_cluster() {
  [[ -z $ddl_pid ]] || kill "$ddl_pid" || true
  "$tidemark" cluster stop --data-dir "$data_directory" >&2
  rm -rf "$data_directory"
}

start_cluster() {
  "$tidemark" cluster start --data-dir "$data_directory" --base-port "${BASE_PORT:-7300}" >&2
}

run_ddl_periodically() {
  while sleep "$DDL_INTERVAL"; do
    "$tidemark" sql --shard 0 'DROP DATABASE IF EXISTS benchmark_ddl' >/dev/null
  done
}

trap remove_cluster EXIT
start_cluster
if [[ -n ${SETTINGS:-} ]]; then
  "$tidemark" cluster stop --data-dir "$data_directory" >&2
  sed -i '/^settings:/d' "$data_directory/cluster.yaml"
  echo "settings: $SETTINGS" >>"$data_directory/cluster.yaml"
  start_cluster
fi
if [[ -n ${DDL_INTERVAL:-} ]]; then
  run_ddl_periodically &
  ddl_pid=$!
fi
"$tidemark" bench --client-config "$TIDEMARK_CLIENT_CONFIG" "$@"
