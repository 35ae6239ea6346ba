#!/usr/bin/env bash
# Runs a replay or snapshot benchmark on the one-shard cluster in DATA_DIRECTORY. The first call
# creates the cluster and logs EVENT_COUNT events; later calls reuse them.
#
#   replay.sh DATA_DIRECTORY EVENT_COUNT CatchUp java:earliest http:snapshot tail:earliest
#   replay.sh DATA_DIRECTORY EVENT_COUNT CatchUp traffic:30s process:earliest
#   replay.sh DATA_DIRECTORY EVENT_COUNT Interference ROUND_COUNT 0:latest 4:snapshot 1:earliest
#   replay.sh DATA_DIRECTORY EVENT_COUNT LongLog DURATION_SECONDS
#   replay.sh DATA_DIRECTORY EVENT_COUNT Fairness REPLAY_COUNT
#
#   TRANSACTION_ROWS         rows per logged transaction; default 1
#   CONSUMER_COUNT           live consumers; default 300
#   BASE_PORT                a new cluster's first port; default 7300
#   TIDEMARK                 the launcher of the build to measure; default: this checkout's
#   TIDEMARK_NODE_JAVA_OPTS  JVM options of the nodes
set -euo pipefail

root_directory=$(dirname "${BASH_SOURCE[0]}")/..
tidemark=${TIDEMARK:-$root_directory/bin/tidemark}
data_directory=$1
event_count=$2
benchmark=$3
shift 3
class_directory=$(mktemp -d)
classpath=$class_directory:$("$tidemark" classpath)

stop_cluster() {
  "$tidemark" cluster stop --data-dir "$data_directory" >&2
}

trap 'rm -r "$class_directory"; stop_cluster' EXIT
"${JAVA_HOME:+$JAVA_HOME/bin/}javac" -proc:none -d "$class_directory" -cp "$classpath" \
  "$root_directory"/testkit/src/test/java/io/tidemark/testkit/replay/*.java
java=("${JAVA_HOME:+$JAVA_HOME/bin/}java" --enable-native-access=ALL-UNNAMED -cp "$classpath")

if [[ ! -d $data_directory ]]; then
  "$tidemark" cluster start --data-dir "$data_directory" --base-port "${BASE_PORT:-7300}" >&2
  "${java[@]}" io.tidemark.testkit.replay.OrderArchive \
    "$data_directory/client.json" "$event_count" "${TRANSACTION_ROWS:-1}"
  stop_cluster
fi
"$tidemark" cluster start --data-dir "$data_directory" >&2
"${java[@]}" "io.tidemark.testkit.replay.${benchmark}Benchmark" \
  "$tidemark" "$data_directory/client.json" "$event_count" "$@"
