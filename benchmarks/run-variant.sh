#!/usr/bin/env bash
# Runs `tidemark bench` with the given arguments on a temporary one-shard cluster.
#
#   SETTINGS                 the settings section as YAML, such as '{binary: {thread_count: 2}}'
#   NODE_CHECKOUT            the checkout whose nodes run, to compare versions under the same load
#   BASE_PORT                the cluster's first port; default 7300
#   TIDEMARK_NODE_JAVA_OPTS  JVM options of the nodes
set -euo pipefail

tidemark=$(dirname "${BASH_SOURCE[0]}")/../bin/tidemark
node_tidemark=${NODE_CHECKOUT:-$(dirname "$tidemark")/..}/bin/tidemark
data_directory=$(mktemp -d)
export TIDEMARK_CLIENT_CONFIG=$data_directory/client.json

remove_cluster() {
  "$node_tidemark" cluster stop --data-dir "$data_directory" >&2
  rm -rf "$data_directory"
}

start_cluster() {
  "$node_tidemark" cluster start --data-dir "$data_directory" --base-port "${BASE_PORT:-7300}" >&2
}

trap remove_cluster EXIT
start_cluster
if [[ -n ${SETTINGS:-} ]]; then
  "$node_tidemark" cluster stop --data-dir "$data_directory" >&2
  sed -i '/^settings:/d' "$data_directory/cluster.yaml"
  echo "settings: $SETTINGS" >>"$data_directory/cluster.yaml"
  start_cluster
fi
"$tidemark" bench --client-config "$TIDEMARK_CLIENT_CONFIG" "$@"
