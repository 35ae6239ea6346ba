#!/usr/bin/env bash
# Starts a shard that ends with the script that sources this file. Sets tidemark and
# TIDEMARK_CLIENT_CONFIG. run-variant.sh lists the environment variables.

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
if [[ -n ${SETTINGS:-}${TLS:-} ]]; then
  "$node_tidemark" cluster stop --data-dir "$data_directory" >&2
  if [[ -n ${SETTINGS:-} ]]; then
    sed -i '/^settings:/d' "$data_directory/cluster.yaml"
    echo "settings: $SETTINGS" >>"$data_directory/cluster.yaml"
  fi
  [[ -z ${TLS:-} ]] || sed -i -E 's/^( +)host: .*/&\n\1bind_host: 0.0.0.0/' "$data_directory/cluster.yaml"
  start_cluster
fi
