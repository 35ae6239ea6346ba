#!/usr/bin/env bash
# Usage: run.sh [REAL_GROUP_COUNT]
# Freezes the primary under 300 groups of 10 members after 25 s. See journal/decisions/lost-zone.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=benchmarks/temporary-cluster.sh
source benchmarks/temporary-cluster.sh

mapfile -t pids < <("$tidemark" cluster status --data-dir "$data_directory" --json | python3 -c '
import json, sys
nodes = json.load(sys.stdin)["shards"][0]["nodes"]
primary = next(node for node in nodes if node["role"] == "primary")
print(primary["pid"], primary["mysql_pid"], sep="\n")')
timeout 90 java -Xmx2g "-DrealGroupCount=${1:-15}" -cp "$("$tidemark" classpath)" \
  experiments/group-failover/GroupFailover.java "$TIDEMARK_CLIENT_CONFIG" 45 |
  while read -r line; do
    echo "$line"
    if [[ $line == "25 s:"* ]]; then kill -STOP "${pids[@]}"; fi
  done || true
kill -KILL "${pids[@]}"
