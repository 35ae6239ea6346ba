#!/usr/bin/env bash
# Runs `tidemark bench` with the given arguments on a temporary one-shard cluster.
#
#   SETTINGS                 the settings section as YAML, such as '{binary: {thread_count: 2}}'
#   TLS                      if set, the nodes listen on all interfaces, and so use TLS
#   NODE_CHECKOUT            the checkout whose nodes run, to compare versions under the same load
#   BASE_PORT                the cluster's first port; default 7300
#   TIDEMARK_NODE_JAVA_OPTS  JVM options of the nodes
set -euo pipefail
# shellcheck source=benchmarks/temporary-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/temporary-cluster.sh"
"$tidemark" bench --client-config "$TIDEMARK_CLIENT_CONFIG" "$@"
