#!/usr/bin/env bash
# Usage: slow-servers.sh MODE [RATE [CONSUMERS [SECONDS [CASE...]]]]
# Measures read-backs on one shard while the busiest replica or gateway is slow.
#
#   MODE     replicas; gateways; or one-gateway or two-gateways, which set how many gateways of the
#            three each consumer follows
#   SECONDS  the measured time of each case, from 5 s after the fault's start
#   CASE     STOPPED_60_OF_100_MS, STOPPED_200_OF_400_MS, LAG_OF_100_MS, HALF_OF_THE_BANDWIDTH, or
#            RANDOM_PAUSES of all servers; default: all
#
# Each line has p50/p99 in ms before the fault, with the servers' bytes and CPU time per read-back;
# in the fault's first 5 s; and after them. It ends with the slow server's share of the reads.
set -euo pipefail
cd "$(dirname "$0")/.."

cases=("${@:5}")
((${#cases[@]})) ||
  cases=(STOPPED_60_OF_100_MS STOPPED_200_OF_400_MS LAG_OF_100_MS HALF_OF_THE_BANDWIDTH RANDOM_PAUSES)
classpath_file=integration-tests/target/test-classpath.txt
[[ -n ${TIDEMARK_SKIP_BUILD:-} ]] ||
  mvn --quiet --batch-mode -Dquick -DskipTests --projects integration-tests --also-make \
    package dependency:build-classpath -Dmdep.outputFile=target/test-classpath.txt
TIDEMARK_SKIP_BUILD=1 "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xmx2g -XX:+UseZGC \
  "-Dtidemark.launcher=$PWD/bin/tidemark" "-Dtidemark.project.directory=$PWD" \
  -Dorg.slf4j.simpleLogger.defaultLogLevel=warn \
  -cp "integration-tests/target/test-classes:$(<"$classpath_file")" \
  io.tidemark.it.routing.RoutingBenchmark "${1:?MODE is missing}" "${2:-1458}" "${3:-30}" "${4:-15}" "${cases[@]}"
